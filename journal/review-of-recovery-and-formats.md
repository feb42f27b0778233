# A review of recovery, the request format and the replaced tests

The review was model-run, by a reader that wrote none of the code. It covers the changes since 0.3.0. Its method was reading: it ran only the tests that it added and some of recovery, and no model check or sweep of seeds.

## Two defects in the core

**A leader could forge an anchor and keep a restarted replica from voting.** [The wait before the first vote](first-start-after-recovery.md) applied while the block tree held a block in the form of an anchor.
A proposal enters the tree before its segments are checked, so a faulty leader could start that wait in a venue that never had a recovery:

1. Replica R has restarted and does not vote yet. The faulty replica sends its order vote for block X only to R, which alone commits X.
2. The faulty replica leads the next view, proposes four anchor segments, and then stays silent.
3. R waits until history holds X. That needs its peers' signatures, which need a QC, which needs R's vote.

A block now counts as an anchor only with its QC, and no honest replica votes for one while it runs. `proposal_in_the_form_of_an_anchor_counts_as_one_only_with_a_qc` failed before that.
It tests the predicate; the halt itself follows from the code and was not reproduced. The safety argument had assumed that only a recovery puts an anchor in the tree, and had not asked who else writes there.

**After a key rotation, the surviving height again depended on one disk.** `apply` stores the plan's blocks above those in the node's own log, and keeps only the log's blocks that are the parent's ancestors.
Each rule was right alone. But the search for ancestors read only the node's own log, and its fallback needs a log of the stored block's epoch. A backup from before a rotation therefore lost its own last block, which the plan's blocks did not replace.
With the only holder down, three such nodes never started. The search now passes through the plan's blocks. `surviving_height_outlasts_its_only_holder_after_a_key_rotation` failed before that, on real processes.
A first version of that test passed without the fix, until its backups had an uncommitted block.

## What else was checked

| change | question | finding |
| --- | --- | --- |
| First start | Does a replica accept a QC that no honest one has? | No. Two peers must send the same statement, and its signatures are still verified. |
| [Anchor votes](anchor-votes.md) | Does a vote depend on another operator's claim? | No. The voter's ranks come from its disk, and every certificate and height of the plan is verified. `--lost-group` is the operator's own option, and is signed with the vote. |
| | Can an approver vote again in the former chain? | No. The approval is durable before the plan has its vote. An abandoned plan and a new data directory do not lift it. |
| | Can a plan supply false blocks for `apply` to store? | No. Their digests lead from the disk to the verified parent, their requests must equal the sequenced keys, and the log stores no verdict on a signature. |
| | Is the refusal of a plan that omits the operator's receipt safe? | Yes. It only adds a refusal, from the operator's own options. The review had missed that defect, which a test on real processes found. |
| [Request format 2](request-format.md) | Can a client's bytes cause a panic? | None was found. Offsets are checked against the size, no event type is recursive, and each `events[0]` follows a check that excludes a part without events. |
| | Can replicas diverge? | No case was found. A payload's verdict depends only on its bytes and the rules version, and an unknown variant encodes to the bytes that it had. |
| | Can a false header pass admission? | It gains nothing. The cost counts bytes and declared events, and a shard skips an event above the declared class. A false `lowers_risk` is charged to the same bucket as a true one. |
| | Can an event execute twice across formats or the activation? | No. Both formats use the account's one set of numbers. A retried event that was skipped as unsupported is denied only after its expiry check. |
| | Can one node mislead a client with a version or an unknown variant? | No. A version fails only that node's session, an unknown refusal is retried, and a leaf is decoded only after its proof. A peer's unknown messages use its time slice. |
| [Clock steps](wall-clock.md) | Can a timestamp or the watermark decrease? | No. A step only raises the log clock's offset, which is a maximum, as a peer's clock already could. Fair order and expiry are defined on those timestamps. |

The clock's stated cost is real. A log clock never returns, so one faulty operator and one honest node with a brief wrong step move consensus time for good.
So is that of the activation: an approved activation of a version that no release has stops the venue.

## Replaced tests

The review compared every changed test file of the command line, the gateway, the console, the clients, the replica, the simulator and the conformance suite with 0.3.0, and searched all crates for test names that had gone.
Of the engine's, the protocol's and the export's tests it read most, but not the vectors. Most replacements are as strict or stricter. An expected failure that became a limit now asserts both the limit and what still holds. The exceptions:

| test | verdict |
| --- | --- |
| `feed_resumes_by_index_after_a_key_rotation` | It was deleted together with its neighbor, although its promise is unchanged. Restored. |
| `summary_advises_a_repetition_only_if_that_can_complete_the_file` | It went with the ID ranges, but its second half was the only test of that advice. Restored as `summary_advises_a_repetition_while_a_shard_is_unavailable`. |
| "a resend to an earlier gateway does not execute an Expired order" | Its replacement logged on with a reset, which hid a lost guarantee. Without the reset, that order now executes. This is now [a stated limit](fix-refusals.md) with its own test. |
| "the refusals of a FIX flood delay no WebSocket refusal" | It no longer waited for a refusal. It was renamed to what it tests. |
| "a flood of invalid FIX orders delays no cancellation" | Weaker. The old bound measured a removed queue, and nothing now bounds the cancellation's delay. |
| `orders_commit_within_two_seconds_while_any_node_is_paused` | Stricter in simulated time, where every order counts. On real processes, no test of the suite asserts that bound. |
| `unavailable_shard_blocks_no_revocation_and_no_other_pair` | Narrowed to a pair in its name shard. `name_needs_only_its_name_shard_and_its_own_shard` asserts the new dependency, which is a stated limit. |
| "a burst outside shard 0 gets the account's whole rate limit" | As strict as before, but it requires 100 of 550 orders, which is less than its name says. |
| The expected failures for a client of 0.1.0 and for `set-owner-key` of 0.2.0 | They were deleted because those programs are no longer supported. The behavior is unchanged. |
| 19 pinned seeds | The scenarios assert that they reach their branch, which the seeds did not. [Two of them](tests-that-survive-a-redesign.md) pass without their fix, so unit tests guard those. |

## The checkers on real processes

Two checkers outside this repository record a venue under faults. Each of their adaptations follows from a changed promise or command, and four accept more than before:

- An `unknown_order` without `pair` is exempt from the bound of 2 s, because it now comes at the timeout.
- A certified `unknown_order` may follow its target if the two calls overlap. That is valid for concurrent REST calls, and the checker now accepts it only for those.
- A recovery that reports missing batches ends its run before that round's receipts are compared. Such a run is no evidence about receipts.
- A group whose live logs still name an unexecutable block after a restart is declared lost. With additional faults, nothing then requires three intact disks to lose no receipt.
