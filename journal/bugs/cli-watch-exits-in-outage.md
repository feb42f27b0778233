# `qcx watch` lagged, and exited in an outage

**Found** by a model-run test of the command line, on an account that traded through a gateway.

**Cause.** A stream reads the listings for an unknown pair, and returned that read's timeout. A rejected event for a pair that was never listed caused such a read in every update.

**Fix.** All streams repeat their reads while the shard is unavailable. A rejection for an unknown pair or asset causes no read.

**Cost.** None.

**Test.** `stream_that_needs_a_new_listing_outlasts_an_outage`.
