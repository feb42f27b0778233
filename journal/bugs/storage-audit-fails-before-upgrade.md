# An audit of a 0.2.0 directory reported a violation in honest history

Found by a model-run test of the upgrade, and repeated in three of three runs. 0.2.0 rotated a seat's keys while the group was idle. Before the new program's first start,
`qcx audit` and `qcx export` failed with "the committee of epoch 1 is unknown".

**Cause.** They learned the committees only from the group's `.committee` file, which that release [wrote too late](storage-audit-fails-after-key-rotation.md).

**Fix.** They also use the `committee.toml` beside the genesis file, whose changes prove themselves. If it contradicts the stored changes, as it can for an abandoned chain, the stored ones count.

**Cost.** With `--data-directory`, an invalid `committee.toml` beside the genesis file is now an error.

**Test.** `qcx`, `cli`: `audit_and_export_accept_batches_whose_epoch_only_the_committee_file_names`.
