# Reads of a stalled group delay those of a healthy one

**Found by** a model-run test of the clients. Behind 2,000 reads of a stalled group, a read of another group took seconds.

**Cause.** All groups shared one queue, one window of 128 calls and one `max_pending_count`.

**Fix.** Each group has its own queue and window for reads and for lookups, and its own limits on pending submissions and
reads.

**Cost.** A client's memory bound grows with the number of groups that it uses.

**Test.** `stalled_group_uses_none_of_the_limits_of_another` in `qcx-client/tests/scripted/group_isolation.rs`.
