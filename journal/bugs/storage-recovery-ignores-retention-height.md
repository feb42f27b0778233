# A recovery plan did not know the retention height

**Found** by a model-run test of the storage tools. Every plan for a pruned group reported its released batches as missing. After a rollback to between a retention height and its approval, the restored nodes kept the height, and a replaced disk waited for the deleted batches forever.

**Cause.** Gaps were counted from height 1. The `*.retention` file survived by its own height, and not by that of its approval.

**Fix.** A tip has the retention height that its own chain approves, and the plan reports gaps from there. `apply` removes a file whose approval is lost, and so does the restore of a partly abandoned backup. All nodes then agree with a new disk: they report the gap until the administrators approve the height again. We did not carry the height into the new chain, because that would be a state change which no block holds.

**Cost.** The plan has format 4, so all participants need the same release.

**Test.** `recovery_keeps_a_retention_height_only_with_its_approval`.
