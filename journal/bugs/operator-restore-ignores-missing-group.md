# A restore ignored a group without a backup

Found by a model-run test of the operator's tools. It exited with 0 and had restored one of two groups.

**Cause.** It failed only if every group was missing.

**Fix.** Every selected group needs a backup before any file is written.

**Test.** `qcx`, `cli`: `restore_needs_every_group_and_an_empty_directory`.
