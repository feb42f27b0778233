Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A finished mass cancel executed again during a stall of the home shard

**Found** by a model-run test of the gateway. A standby started during the stall and received a mass cancel of all pairs whose ID had been reported or refused. It cancelled a newer order.

**Cause.** To keep cancellations available, the gateway sent the parts without having read the home shard's feed. Only that feed has the end of a mass cancel, or the refusal of its ID.

**Failed attempts.** The parts waited until that feed had reached its index at the gateway's start. A restarted gateway then cancelled nothing,
and a further test repeated the bug on a running standby that was cut off from the home shard. The next version cancelled a refused pair's older orders one by one.
A model-run test showed that later orders overtook those cancellations, and that a repetition cancelled in the pair again, so that is removed.

**Fix.** The parts wait for a read of that feed that began after the request. During a stall, the claims decide instead.
An order that was placed after the mass cancel's end has its claim after that end in the same feed. If the cache has the claim but no end, the order is therefore not newer.
Once the stall is detected, a part is sent if the cache has the claim of every open order of its pair, and is refused otherwise. A clean stop now also commits the cache. It used to lose
the last 100 ms, which made the tests with a stopped standby depend on timing.

**Cost.** A mass cancel of all pairs takes one more read, and a clean stop one commit. During the stall, one order without an ID or with an unread claim keeps its pair's orders open.
A gateway that starts with an empty disk during the stall has no claims, and cancels only without an ID.

**Open.** A mass cancel whose ID a different request has used, in an update that this gateway has not read, still cancels the older orders. Its answer is never a success.
A gateway that cannot read the home shard receives the same messages whether or not that shard has recorded the ID, so it [must execute both or neither](gateway-claim-blocks-cancel-and-switch.md).

A build that made the parts wait for the home shard passed the known issue's test. It failed "a restarted gateway cancels in all pairs while the home shard stalls" and
"requests that wait for a stalled home shard delay no cancellation without a claim". Every FIX request has an ID, so a FIX client could then cancel nothing in a healthy shard while its orders kept filling.
That is worse than the cancellation of a client's own orders under an ID that it has reused, so the change was dropped.

**Tests.** In `home_shard_stall.test.js`: "a mass cancel with a refused ID executes nothing while the home shard stalls",
"a standby that is cut off from the home shard cancels only in pairs whose claims it has read", "a restarted gateway cancels in all pairs while the home shard stalls"
and "known issue: a mass cancel with a used ID cancels nothing while the home shard stalls".

The first reproduction of a mass cancel that executed twice now stops in its setup, which waits for the removed cancellation of single orders. A second model-run test confirmed that cause, and its own reproduction passes.
