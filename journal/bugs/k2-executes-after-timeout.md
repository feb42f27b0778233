# A request executed after its timeout

**Found** in the project's own limits, and shown on real nodes by a model-run test of the clients' record. **It is only partly fixed.**

**Cause.** An expiry is compared with the block's time, and a block can commit long after that time. There are two cases.

## A block that has no votes yet: fixed

Its proposal was in transit when the stall began, or a faulty leader builds it afterwards from old watermarks. A replica now refuses to vote for a block that would execute a request that expired over 1 s ago,
by both its own log clock and the second highest of its peers'. It then ends the view.

[An earlier version](../open-liveness-failures.md) counted refusals in each replica. Three replicas could refuse in three different views, which missed the 2 s bound (R4).
Now a block is refused only if its view is at most two above its parent's. All replicas compute the same number, and keep no state for it. A late block in the third view after a QC is accepted.

**Safety.** The rule only withholds a vote and sends a timeout, through the unchanged `SafetyRules`. The replica behaves as if the proposal had been lost, which the safety argument and the model check already allow.

**Cost.** At most two failed views for a block. [The sweeps](k14-view-timeouts-diverge.md#runs) include this rule.

## A block whose votes are in transit: no fix is possible

With the rule above, the test on real nodes still commits such orders after the stall: 4 in its first run.

Take the message that makes a block final at some replica, and delay it. If the replica acts on it, the block commits arbitrarily late. Suppose that replicas ignored late messages instead. Then one replica can get its copy in time, commit and
be cut off, while three get theirs late. They cannot tell that from a crash before the commit. To agree with it, they must commit late; to wait for it would let one crash stop the group.
A further round of messages only moves the argument to that round.

We tried it: a replica dropped each vote for a block whose time was over 1 s old. All nodes then paused for 2 s, in 20 seeds for each of two moments.

| the pause begins | late executions | with late votes dropped |
| --- | --- | --- |
| after three replicas have sent their votes | 19 | 0 |
| after the first order vote | 19 | 19 |

That would pass the known issue's test, and leave the bug one message later, where a replica holds the QC and may not forget it. It was dropped.

Such a block's content and time were fixed before the expiry. Its requests execute against the book of that time, before every later request, and a later read shows them.
So the sender, who was told that the outcome is unknown, sees what a delayed receipt would have shown.

**Tests.** `block_that_was_proposed_before_a_stall_executes_no_expired_request`, the tests in `stall.rs`, and `block_with_votes_in_transit_commits_after_an_unknown_outcome`.

The original reproduction still reports late orders. A separate model-run test confirmed that it would reject any safe fix, because it also counts blocks whose votes were in transit. It therefore does not show whether the refusal works.
