# An archive that was mounted late mixed two chains

**Found** by a model-run test of the storage tools. A disaster recovery ran while the archive was an empty mount point. After the real volume was mounted, 33 to 90 of 520 executed orders were reported as never executed, and the nodes were ready. The same code kept a replaced disk from starting while its archive was unreachable, once the venue had had any recovery.

**Cause.** Two facts stood for the whole archive: a marker on the local disk, which said that some volume had been imported, and the epoch of the last archived batch. The node uploaded the new chain to the unchecked volume, whose last batch was then current.

**Fix.** The archive records each recovery itself. Before every import, listing and upload, the node looks for those markers. Without one, it judges each segment by its own last batch, moves the abandoned ones with the index files and checkpoints of those heights, and writes the marker. An audit or export, which must not write, fails instead. A start only forgets its record of the archive, so it no longer needs the archive.

**Details.** The batches between a surviving height and its anchor have the former epoch, and only the anchor shows that they are current. So an empty archive gets its markers before its first upload, and the judgement also reads successors from the local disk.

**Rejected.** Judging only the ends of each run of adjacent segments would be much faster. It misses abandoned segments around which a backfill has filled the gaps exactly.

**Cost.** One request for each recovery before each upload. After the upgrade of a venue that has had a recovery, the node reads the end of every later segment once, in the background, and uploads nothing meanwhile.

**Tests.** `each_segment_of_an_archive_is_judged_by_its_own_epoch`, for every mixture of three segments, and `volume_that_replaces_an_imported_one_loses_its_abandoned_files_before_an_upload`.
