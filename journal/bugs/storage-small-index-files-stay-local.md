# A small index file was never archived

**Found** by a model-run review. A light load between two heavy ones left index files that never became final, so the local disk grew.

**Cause.** Only a file of 512 MiB counted as final, and no merge reaches across one.

**Fix.** A sequence of smaller files between two settled ones is archived once it has no gap and no merge is due in it. A node imports, and `qcx prune` moves, index files of any size. A merge waits for an archived input, which it can have after a damaged neighbor is rebuilt.

**Test.** `small_index_files_are_archived_once_no_merge_can_replace_them` replaces the expected failure.
