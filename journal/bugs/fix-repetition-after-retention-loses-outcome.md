# A FIX repetition after the retention period got no outcome

**Found** by a model-run test of the gateway. It got a BusinessMessageReject.

**Cause.** The answer is the order's last state, which no single update has, and which was pruned.

**Fix.** An order that a FIX request has placed or named is not pruned. The request's outcome comes from the venue's history, as for REST.

**Options.** A replay of the feed from the order's creation needs no disk, but has no bound on its duration.

**A mistake.** With the outcome known, a repetition whose order was pruned got OrdStatus Rejected. A review asked for "a FIX repetition whose order is pruned is not rejected", which showed it.

**Cost.** One order record, forever, for each such order. Orders that were pruned before the upgrade still get the BusinessMessageReject.

**Test.** "each repeated FIX request gets its outcome after the retention period". It replaces two tests that expected the BusinessMessageReject.
