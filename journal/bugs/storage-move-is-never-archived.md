# The archives could not restore an added group whose source group was idle

**Found** by a model-run test of the operator's tools. All shards moved to an added group, and all disks were lost later. `approve` refused the restored archives with "may have lost the move",
and its only remedy gave up all trading since the move.

**Cause.** Only growth moved history to the archive: a segment had to fill up, two checkpoints had to follow it, and `retained_local_bytes` of newer files. An emptied group never gets there.
Any source group that is lighter than its added group had the same fault for a time.

| option | result |
| --- | --- |
| Archive the added group's `*.state` | It proves the move, but the recovered source group [would still run the shard](storage-lost-move-discards-added-group.md). |
| Move the source group's files early | A restart replays only local files, and lookups of the latest history would slow down. |
| Copy every segment of every group once it is sealed | An idle group still seals none. Each file would also be read back before its local removal. |
| Seal the move's segment, and copy everything up to it | Chosen. |

**Fix.** When a header covers a further frozen shard, execution reports its height. History seals that segment, and the archive's thread copies the segments and retained checkpoints up to it at its next scan, within 5 s.
They stay local until the usual rule removes them. Nothing is stored for this: a start reports the frozen shards again, which also covers a move by an earlier release, and an archive that is configured later.
The scrub replaces a damaged copy from the local file. It used to leave that to the file's removal, which an idle group never reaches.

**Cost.** After a move, and after each start of a group with a moved shard, up to `retained_local_bytes` are uploaded early: 64 s at the default size and rate. Each segment is read back once before its local removal,
in large parts, because the former comparison of records needed a request for each. The move is unprotected until that upload ends.

**Tests.** `archive_keeps_the_move_of_an_idle_source_group`, `requested_files_are_copied_once_stay_local_and_repair_their_copies`.
