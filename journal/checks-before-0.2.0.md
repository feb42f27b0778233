# Fresh seeds and planted bugs before 0.2.0

## Failures

| commit | seeds | failures |
| --- | --- | --- |
| `b93f411` | 10,000 plain from 7100000, 1,000 Twins, 200 shard moves, 30 for each adversary | three, all from the replay's treatment of lag |
| `dac5c6f`, with the corrected replay | 10,000 plain from 7110000, the same others, 300 of `inflate-blocks` | `Liveness` at 7117776 |

### A leader could not vote for its own block

In seed 7117776, three replicas committed a block by order votes while the fourth was down, and then one of the three died.
The returning replica had the QC but not the order votes. It lacked the bodies of expired requests that its peers had settled and
discarded with that block, so it could not vote for their proposals. Its own turn should end that, but it proposed the same
requests, because two peers had logged them. Three views timed out after 400 ms each, and the order missed the 2 s bound.

After a failed view, a leader now proposes only requests that it holds. The seed reaches the same state, and the leader votes.
The group can still lose the views of the other two leaders first. Retransmitting order votes to a restarted peer would spare
those, but only if that peer can still cast the third, so it cannot replace this fix. It was not tried.

### The replay ignored lagging shards

Seeds 7400017 and 7400025 of `drain-relay-quota` and 7400028 of `inflate-blocks` failed `Authorization` or `Matching`. In the first,
an order seemed to execute 248 ms after its expiry. The replicas were right: injected events had made the shard lag, and the
replay used the time of the covering header instead of the block's. An expiry check is a read, and reads wait for the lag.

Accepting any time within the maximum lag of 1 s would have weakened the timer checks. Instead, the replay computes which blocks each
header must cover. It takes only each block's work and leaf count from an engine. 300 seeds of `inflate-blocks` have 247 lagging
batches, and 10,000 plain seeds have none.

The checker of the clients' record in `qcx-reference` has the same gap, which is not fixed. It takes the previous header's time as a
lower bound of an event's time, so it can report a false violation if a timer is due during a lag. The record lacks the blocks and
their work, so the exact rule does not carry over.

## Planted bugs

All 31 were still caught, and so were three new ones, for request expiry, reads of a lagging shard and the shard move.
The tool now uses incremental debug builds and runs the expected test first. With four copies and built dependencies on a loaded
machine, the 34 bugs and the run without a bug took 5 minutes, or 27 CPU-minutes.

A wrong guess: the scripted scenario of a forgotten order vote does not catch `order-vote-of-an-earlier-start`. Only the tests of
`SafetyRules` do.

## The last sweep

A second model's review found that the new replay let a later block's request authorize a lagging batch, and tolerated missing
leaves. Each batch now has its own requests and an exact leaf count. With that checker, seeds 8100000 to 8109999 had no safety
violation, and two failed `Liveness`.

In seed 8106527, the clocks of several nodes jump an hour ahead, and return when they restart. Meanwhile a client signs a request
whose expiry is an hour ahead, and a copy of it is skipped. The client reports "not executed" only after that expiry, and the
simulated caller has no deadline, so it waits. This is not fixed: an earlier denial could be false, and we did not relax the check.

In seed 8109899, a restarted replica needed a request for its vote, but its peers had committed one more block and discarded the
request as expired. Two views timed out. Replicas now keep their latest expired requests for fetches. If no peer has the request,
the delay can recur until the lagging replica leads. Checking expiry at the parent's horizon would remove it, but changes the voting rule.

## The three open cases

The account of seed 8106527 above is wrong. Its trace has no request with an expiry an hour ahead. The SDK had signed a retry while all four nodes were
down, from their last clock samples, and sent it nowhere. Its expiry still counted. 100,000 seeds from 9000000 had one failure, 9002753, with the same symptom.
The SDK now signs nothing that no node would receive, and both seeds pass. Forgetting only the unsent version's expiry would be unsafe, because another
pipeline can retransmit a request that they share. The change also helps after outages: in one run each of `chaos --faults crash-all` for 120 s, at 30 ms
and 1% loss, the longest wait fell from 1,695 to 1,068 ms.

A voter now treats a request as available if it has expired at the horizon of the block's parent. If the block commits, so does its parent, and the entry
has no effect. That horizon costs a copy of the sequencer, so it is computed only when a missing request has expired by the log clock.
The cache of expired requests is removed, and seed 8109899 passes without it.

The checker of the clients' record takes the longest shard lag as an option. The simulator passes what its own replay measured, which is 0 without lag, so
those runs are checked as strictly as before. `qcx-lab` passes the limit of 1 s.

## The moved shard's checker was mute

Seed 9301807 of `--move-shard` reported a read of uncommitted state, although the read was right. The dedicated group has a checker of its own, and
nothing collected the violations that it recorded during a run. It had stopped halfway through a batch at a false one: a request that waited for its predecessor had
moved with its shard, so only the source's checker knew its signature. The checkers now share those events, and both report. 4,000 seeds then passed.
Earlier runs of `--move-shard` had checked the dedicated group only at their end.
