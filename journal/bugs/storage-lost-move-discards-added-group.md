# A lost move discarded an added group with intact disks

**Found** by a model-run test of the operator's tools. A source group lost all disks, and its backup preceded a move. `approve` demanded that the added group be emptied, although it had four intact disks and no transfer had run.

**Cause.** Let the source survive up to height H, and the move be at M > H. The added group's final states prove the move with three signatures, but the recovered source contradicted them in four ways:

1. It ran the shard from its state at H. Two groups would spend the same balances.
2. The final state can hold a credit from between H and M whose debit is lost, in this or another group. That creates money. The check of credits searches batches, and those are lost.
3. The added group redirects lookups of earlier events to the source. The shard's used numbers say that an event between H and M has executed, and the source's history has no gap and no such event. A client would get "never executed". Its feeds have the same hole.
4. A replica of the added group with a new disk copies the frozen state from its source node, and would start from another state than its peers.

**Fix.** [The source's anchor freezes the shard](../lost-moves.md). With an archive, [the move is also archived at once](storage-move-is-never-archived.md). These options were rejected before:

| option | result |
| --- | --- |
| Move the shard again after the recovery | The second final state differs from the one that the added group started from. |
| The added group keeps the source's blocks | A mirror starts from a snapshot, not from the height of a backup. It would have to copy the source's whole history. |
| The added group starts only once the move is archived or backed up | The shard would pause for the upload, a minute at the default sizes instead of 0.3 s, and without an archive until an operator acts. |

**Cost.** A new kind of anchor and a peer message, which 0.4.0 cannot execute and ignores. `join` decodes an added group's final states.

**Test.** `lost_move_keeps_an_intact_added_group`. Two tests of the former refusal now remove the final states on three nodes, where it still applies.
