# A restored index covered abandoned heights

Found by a model-run test of the operator's tools. New orders at those heights were reported as never executed.

**Cause.** A backup copied index files that were newer than its history, and an indexed height gets no new keys.

**Fix.** A backup omits index files above its history, and `apply` renames those above the surviving height.

**Test.** `qcx`, `cli`: `abandoned_chain_returns_from_no_archive_backup_or_index`. `qcx-archive`:
`backup_omits_an_index_above_its_history`.
