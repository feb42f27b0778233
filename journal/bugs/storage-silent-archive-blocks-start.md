# A silent S3 endpoint delayed a node's start

Found by a model-run test of the archive. With a new disk, each start took 30 s.

**Cause.** The start listed the archive until the HTTP client's timeout.

**Fix.** One request with a timeout of 3 s precedes the listing.

**Cost.** A new disk whose bucket is slower than that fetches the archived history from its peers, until its next start.

**Test.** `start_does_not_wait_for_a_silent_bucket`.
