# A large batch was never backfilled

Found by a model-run test of storage. Over 100 Mbit/s, a node with a new disk never became ready.

**Cause.** A response after 2 s was dropped. A batch above `max_peer_unsent_bytes` also made the next heartbeat close the
connection.

**Fix.** The timeout only selects the next peer; a late response is still verified and stored. A bulk connection may hold one
largest frame beyond its limit.

**Failed attempt.** Doubling the timeout delayed the backfill by up to 32 s after a partition, which an existing test caught.
**Cost.** Up to 256 MiB more per bulk connection to a peer that does not read.

**Test.** `qcx-replica`, `storage`: `backfill_completes_if_every_response_takes_longer_than_the_timeout`. The larger limit has no
test.
