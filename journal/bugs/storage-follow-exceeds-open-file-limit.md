# `qcx audit --follow` ran out of file descriptors

Found by a model-run test of storage and archives. It failed with 16 groups and a limit of 1,024.

**Cause.** Each group kept up to 64 segments open.

**Fix.** They are closed after each read.

**Cost.** Each read opens its segment again.

**Test.** `qcx-replica`, `storage`: `certified_history_keeps_no_sealed_segment_open`.
