# Copies of one restored directory counted as three stopped disks

Found by a model-run test of the storage fixes. Two operators copied a third one's restored group directory, and the plan claimed that no receipt was lost.

**Cause.** `restore` wrote no `owner.toml`.

**Fix.** It writes that file before the first restored one. A directory that an earlier release restored still has none.

**Cost.** None.

**Test.** `qcx`, `cli`: `restored_group_directory_is_refused_by_another_operator`.
