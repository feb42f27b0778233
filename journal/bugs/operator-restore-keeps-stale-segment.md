# A second restore kept files of the first

Found by a model-run test of the operator's tools. Restoring a newer backup over an older one gave the older balance.

**Cause.** To resume, a restore skipped every name that existed.

**Fix.** A restore refuses a directory with replica files, unless `restore.incomplete` shows that it is the rest of a failed
restore. It then starts over instead of resuming.

**Cost.** An interrupted restore copies every file again.

**Test.** `qcx`, `cli`: `restore_needs_every_group_and_an_empty_directory`.
