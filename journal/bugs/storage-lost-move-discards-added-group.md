# A lost move discards an added group with intact disks

**Found** by a model-run test of the operator's tools. A source group lost all disks, and its backup preceded a move. `approve` demanded that the added group be emptied, although it had four intact disks and no transfer had run.

**Open for a venue without an archive.** With one, [the move is archived at once](storage-move-is-never-archived.md), and a restore adds it to an older backup. The manual tells the others to back up after a move.

**Why the refusal cannot just go.** Let the source survive up to height H, and the move be at M > H. The added group's final states prove the move with three signatures, but the recovered source contradicts them in four ways:

1. It runs the shard from its state at H. Two groups would spend the same balances.
2. The final state can hold a credit from between H and M whose debit is lost, in this or another group. That creates money. The check of credits searches batches, and those are lost.
3. The added group redirects lookups of earlier events to the source. The shard's used numbers say that an event between H and M has executed, and the source's history has no gap and no such event. A client would get "never executed". Its feeds have the same hole.
4. A replica of the added group with a new disk copies the frozen state from its source node, and would start from another state than its peers.

| option | result |
| --- | --- |
| The anchor freezes the shard as it is at H | Solves only 1. |
| The anchor installs the certified final state, frozen | Solves 1 and 4, and its credited indexes allow the check for 2. The state root omits keys, used numbers and controls, so two operators must also vouch for the snapshot. For 3, lookups and feeds need a new answer, "lost in a recovery", for a range of each shard. It changes the anchor, execution, the audit and the client protocol, and needs a rules version and a model check with moves. Not built; it is the only complete fix. |
| Move the shard again after the recovery | The second final state differs from the one that the added group started from. |
| The added group keeps the source's blocks | A mirror starts from a snapshot, not from the height of a backup. It would have to copy the source's whole history. |
| The added group starts only once the move is archived or backed up | The shard would pause for the upload, a minute at the default sizes instead of 0.3 s, and without an archive until an operator acts. |

**Test.** `known_issue_lost_move_discards_an_intact_added_group`.
