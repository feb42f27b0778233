# Three gaps in disaster recovery (K6)

A model-run safety review and the simulator found them.

| fault | fix | test |
| --- | --- | --- |
| No QC covers a height, so a raised height in a plan hid a lost debit. | A tip lists the QCs from its last signed header on, which fixes its height exactly. | `credit_does_not_survive_without_its_debit` |
| A damaged newest checkpoint made `join` fail. | It is skipped, as at a node's start. A torn last batch is read from the write-ahead log. | `damaged_checkpoint_is_skipped` |
| An operator that took no part kept its key, and signed again in the lost chain's views. Both signatures were evidence against it. | The participants also sign a timeout certificate for view epoch × 2^40, where the new chain begins. | `recovered_group_reuses_no_view_of_the_lost_chain` |

The first idea was to give the anchor itself that view. But a replica refuses an old epoch's QC only at or above a view of a later epoch, so
the lost QCs would have become valid again. The anchor therefore stays two views above the tip.

## Safety

The certificate is an ordinary one: three keys of the new epoch each report the anchor as their highest QC, before they have signed anything else.
No replica with those keys enters an earlier view, because the certificate is in the same log record as the anchor, or reaches a rejoining replica with its
peers' answers. So the first block extends the anchor, as before.

## Cost

The skipped views count as failed ones. If the first leader is absent, the group waits for the longest view timeout, normally 500 ms.

## Checks

These ran with this change, [the survivor's checkpoint](procedures-recover-stalls-after-two-key-rotations.md) and [the lost header](review-lost-header-halts-node.md), and none failed:
the two default model checks, 300 simulator seeds each of the plain, `--twins` and `--move-shard` scenarios, 12 seeds with every adversary, and 28 seeds of
`random_procedures_conserve_assets_and_surviving_outcomes`, which make 84 recoveries on real processes.
