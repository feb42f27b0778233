# Review of 9cab8a09..00231c9c

This is a model's review by reading. The reviewer wrote none of the code, and built and ran none of it. Each trigger below is derived from the source, and none was reproduced.

It found no divergence, lost data, wrong answer, deadlock or panic. It found one loss of availability and two loosened checks.

## Defects

The first [remains open](bugs/core-restarts-ratchet-consensus-time.md). The other two are fixed.

### 1. Two starting nodes can wait without a bound beside a running node whose wall clock is behind

`crates/qcx-replica/src/ordering/arrival_logs/log_clock.rs`, lines 173 to 176. Low severity, because it takes two faults. It is a regression.

**Trigger.** Node D is down. Node A runs, and its wall clock has stepped back by more than 2 minutes. Its log clock is right, but lower than the wall clocks of B and C by more than the network delay. B and C restart with right clocks.

At B and at C, the third wall clock is A's, so `confirm_wall_offset` fails. `third` is A's log clock, which is below the own clock. `second` is a starting node's wall clock, which exceeds every log clock and is more than 2 minutes above the lowest wall clock.
So `is_lead_bounded` stays false, and neither node votes until D returns or A's wall clock is corrected. With 9cab8a09, A's log clock confirmed both at once. The bug's entry states a cost of 500 ms, and `docs/guarantees.md` has this wait only for three starting nodes.

**Proposed fix.** If `is_overdue && is_near_median(third)` holds and `is_lead_bounded` does not, return the highest log clock of a peer if it is at most `MAX_CONFIRMED_LEAD` below `second`. That adds no lead, and a liar could hold time back by at most 5 s.
It needs a new safety argument. Otherwise record the wait as a cost and a known issue.

### 2. No test shows that a lagging history causes shedding

`crates/qcx-replica/src/ordering/reporter.rs`, line 147. `lagging_history_causes_shedding_before_it_reaches_the_memory_bound` was deleted. `bytes_cause_shedding_before_ordering_is_full_whatever_the_event_count` sets `memory_use_per_mille` by hand,
and the tests in `simulation/memory.rs` assert the suspension, but no refusal before it. No test names the value that ordering reports. The product code reads as correct.

**Trigger.** Replace `memory.get_used_share(store)` with `store.get_used_share()`. The tests that were read would still pass, and a slow history would go from admitting everything to refusing everything.

**Proposed fix.** With a stalled history stage, assert that a replica reports `memory_use_per_mille` between 500 and 999 while `is_accepting` holds.

### 3. The gateway's simulation exempts reservations from its at-most-once check without a condition

`crates/qcx-gateway/src/orders/simulation/venue.rs`, lines 116 to 119. An event with a `Purpose::Reservation` label no longer counts as an execution of its ID. That is right for a fence, but nothing checks that the event is one.

**Trigger.** A defect that attaches such a label to a `Place` would execute an ID twice, and this check would not see it.

**Proposed fix.** Keep the label, and at `Record::Executed` assert `Action::NoOperation` before skipping it.

## The core

| change | what was checked | result |
| --- | --- | --- |
| Merge | The former and the new code, side by side: the horizon's limit, Dijkstra's algorithm on due requests only, ranks, `next_deadline` with predecessors that the same block settles, lapsed and replaced claims, equal fingerprints, cycles, decreasing watermarks, anchors, stale cursors, restored summaries, and the encoding of the pending requests and links | No input was found for which they differ. |
| Previews | A cached preview depends only on its chain. A candidate is in the tree before `refuse_late_block` previews it, and its extensions are verified by then. | No defect. |
| Suspension | Only blocks that a QC commits count. The lowest suspended replica's blocks are held by the others, which keep serving blocks, requests, verdicts and heartbeats. History reports `Stored` at its start and needs no later block. Every record of the write-ahead log is synced. A waiting added group is exempt. | No deadlock was found. A peer or an account can add to the count only through committed blocks or requests that wait for the disk, and both drain without a further view. |
| Log clock | The bound on the lead | It holds. See defect 1 for liveness. |
| Rules version 6 | Every change in `qcx-engine/src`, and the reference matcher | Each change of a result or a snapshot depends on a capability of version 6, with the exception below. The work of management events is attributed under all versions, but that does not enter the metered work. `TooManyWaiting` reaches `apply_dependencies` only under version 6. `group_time` gives equal decisions after a restore. |
| Disaster recovery | The check of the voters' blocks, unconfirmed debits, the complete debit report and the retention height | No refusal became an acceptance that lacks its proof. |
| Oversized batches | `verify_group`, `LeafCopy`, the backfill and the server | A group has limits on its decoded size and its depth, and no trailing bytes. Its index cannot overflow, and only proven leaves are kept. A second append of a height stores no record. No panic or unbounded memory was found. |

**The exception.** `activate_rules` rejects a version above max(active, 5) + 1 under every rules version. 9cab8a09 records missing rules for such an event and, by the bug's entry, exits before it signs. So the releases sign no different results,
but in a mixed group the nodes of 9cab8a09 still stop.

## Changed tests

Defects 2 and 3 were loosened. These assert less, or something else, because the product changed:

| test | change | assessment |
| --- | --- | --- |
| `expired_submissions_are_not_retried_and_unblock_their_successor` | It expects `Unknown` instead of a certified `Expired`. It also asserts that nothing executes and no read is sent. | A weaker answer, but a true one. The worker gives it only to callers that no longer wait, and the journal records the cost. |
| `damaged_object_fails_a_restore_and_is_repaired_by_the_next_backup` | The damage moved from the first segment to a batch of the replay. | Restores now succeed past older damage. New tests are named for that case. |
| `restore_suggests_a_height_limit_that_succeeds` | The damage moved, and the case without a limit was dropped. | The same cause. |
| `restore_replaces_damaged_archived_segments` | The error now needs the same batch damaged in both copies. | Correct: the former case asserts the complete history. |
| `owner_replacement_invalidates_earlier_proofs_even_with_the_same_key` | Under version 6, the owner's stale entry is applied. | Version 5 keeps its assertion, and both assert that the revoked key cannot read. |
| "a mass cancel names every halted pair" | Only pairs with orders are named. | It adds a halted pair without orders. |
| The gateway's tests of pruning | `waitUntilPruned` waits for two later orders instead of the ID under test. | The precondition is now inferred, because a repetition no longer reveals it. The answers that they assert are stricter. |

The other changed tests are mechanical or stricter. The retention tests no longer retry on new clusters. No test became ignored. All 60 planted bugs match exactly one location, ignoring whitespace, and the four that changed keep their meaning.
The simulator's checker gained `set_group_time`, which it computes by itself.

## Not read

- The product code of the gateway, the console, the SDKs, the command line, the archive, backup, salvage, pruning and the node, apart from a few lines behind changed tests.
- The frontend's changes other than shedding by bytes; the peers' lag and round trips; checkpoints; followers; audits.
- The bodies of most new tests, including `tests/equivalence.rs`.
- Changes to tests within product files, if the hunk removed no assertion and its header named no test module.
