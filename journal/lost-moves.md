# A source group's anchor freezes the shards whose moves it has lost

## Problem

A source group continues from a backup at height H, and a shard had moved out of it at height M > H. The added group has four intact disks. The recovered source would run the shard from its state at H, so
`approve` demanded that the added group be emptied. [The first analysis](bugs/storage-lost-move-discards-added-group.md) found four contradictions: two groups run the shard, a credit between H and M may have lost its debit,
lookups of that range answer "absent", and a new disk of the added group would copy the wrong state.

## Options

| option | result |
| --- | --- |
| The source's replicas refuse the shard's requests | A faulty operator can still sequence a withdrawal, and expiries need no request. |
| `recoveries.toml` names the shards | Execution would depend on a file outside the chain, also in audits and followers. |
| The anchor installs the certified final state | The source could serve new disks as before, but the anchor would carry megabytes for each shard, or name a file that every replay needs. Lookups would still need a boundary. |
| A second block after the anchor names the shards | The anchor would stay as it is, but ordering would get a second unsigned block with a QC. |
| The anchor names the shards, which freeze as they are at H | **Chosen.** The added group's own disks keep the final states. |

The first analysis expected a rules version and a new answer for clients. Neither was needed. No earlier release creates such an anchor, and `pruned` already means "this has executed or may have, and its batch is gone".

## Design

- **The anchor** has one more anchor segment in its first log for each lost move. Without one, it has the bytes of 0.4.0.
- **The engine** freezes at the end of that batch, with a definition that names the group and lists no shard. That fits snapshot format 4, and can never pass as a final state. An engine below rules version 5 activates that version first, because earlier snapshots cannot store a definition. It executes nothing more. The first version activated 4, the number of the format, which a test of all rules versions caught.
- **A plan** names a move if two participants report equal final states and have a batch of the added group, and the reports do not show the move in the source's chain. Naming a shard that is frozen already has no effect.
- **Lookups** of a number or feed index beyond the frozen state are refused as `Pruned`. The added group forwards only those that its final state has used.
- **A new disk** learns from its source node that the move is lost, and downloads the file from its peers. Two must offer the same digest of the snapshots and about the same size.

## Safety argument

At most one operator is faulty. `may_vote_for_anchor` and the choice of the parent are unchanged.

1. **One group runs the shard.** Each honest voter of the source checks on its own chain, for each shard of each started group, that the chain has the move, has an earlier anchor that names it, or that this anchor names it. The votes sign the anchor's ID, which covers the names.
   A node approves one version of a plan, so a source has one anchor. `apply` derives the names from its plan and verifies that QC, so no node keeps an added group beside an anchor that was made without it.
2. **No shard is frozen by a false claim.** One of the two reports is honest, so a verified final state exists. It belongs to a disk with a batch, to which the checks against abandoned chains apply. The plan keeps that batch, and so the final states.
   The source must be declared lost. A source that is itself an added group needs a state, or it would execute no anchor while its own source ran the shard.
3. **No money is created.** The final state lists every index that the shard has credited. Each voter of the source requires that two operators report each of those debits as surviving. It repeats that in every later recovery, because no batch has those credits.
   The shard's own debits all survive in the final state, so their credits in other groups stay valid.
4. **No ID is reused.** The frozen copy assigns none, and the added group continues from M.
5. **No false denial.** The added group has every used number. A number that it forwards and that the frozen state lacks was used between H and M, and gets `Pruned`.
6. **The replicas start alike.** The frozen copy's definition lacks its shard, so `verify_final_root` refuses it. Of two equal digests, one is honest.
7. **A later plan recognizes the anchor.** Its ID no longer follows from its parent and epoch. A tip therefore reports the lost moves in its log, and the hash verifies them. An omission only removes a proof, like an omitted QC.
   It must not hide that an anchor has given up receipts, so that check now takes every block for an anchor that skips one view and at least three epochs. An ordinary block of that shape only adds "may be lost" to the output.

The model check of anchors gives every second plan a lost move, which covers 7. It has no shards, so 1 to 6 rest on this argument and on tests with real processes.

## What cannot be kept

**A credit whose debit is lost.** Let shard B send 30 to the moving shard A between H and M, and let B's group fall back to before that. B has the 30 again, and so has every state of the added group, which may have paid them out.
Debiting B again fails if its balance at H is lower, and debiting A fails after a withdrawal. Every other result changes the sum of the balances, so the added group's receipts cannot stay valid. The refusal first asks for newer backups, and keeps the directories.
This is the existing rule for transfers, and on a venue with one balance it is the usual case if the source keeps other shards. It cannot arise from shards that have all moved.

**The batches between H and M.** Their effects survive, but their outcomes, feed updates and trades are gone. A gateway with an empty disk treats the accounts that were active then like [those with pruned updates](pruned-feeds.md). An export omits the shard's balances at a time between H and the anchor
in the source group, so they are counted once or reported as absent.

**The proof of a withdrawal between H and M.** Before rules version 6, the state keeps neither its amount nor its address. [Later debits can be confirmed](custody-from-state.md).

**The last copy.** The source no longer has the final state. If the added group later loses every disk and backup, `approve` refuses, and the shard can continue only from before the anchor.

## Left

A mirror of the shard that runs across the anchor does not freeze. It fails the comparison of roots, starts again, and then finds the lost move.

## Tests

`added_group_outlasts_a_lost_move_new_disks_and_further_recoveries` covers the three kinds of lookups, a debit from the lost range, the export, the audit, four new disks and two more plans. `added_group_outlasts_the_lost_moves_of_two_sources` has transfers in both directions between the lost ranges.
`final_state_keeps_no_credit_whose_debit_is_lost`, `omitted_lost_moves_of_an_anchor_hide_no_loss_and_false_ones_prove_nothing` and the tests of `download.rs` cover 3, 7 and 6.
