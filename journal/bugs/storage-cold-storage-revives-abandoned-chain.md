# Files from cold storage mixed two chains

**Found** by a model-run test of the operator's tools. Pruned files were copied back into the archive after a disaster recovery below them. Executed orders were reported as never executed, and the nodes were ready.

**Cause.** An import took any file of the archive. [The archive's own marker](storage-returned-archive-revives-abandoned-chain.md) does not help, because it is older than the copy. Our first answer was a further step in the procedure, which nothing enforced.

**Fix.** An import judges every segment that the node has not put there itself. Unknown index files and checkpoints leave with the abandoned segments. A new disk knows no file, and judges all segments if one at an overlap or a gap is abandoned.

**Left.** A new disk misses abandoned segments that exactly fill a gap between current ones, at both ends. A node misses one that has overwritten a file of the same name and size.

**Test.** `abandoned_files_that_return_from_cold_storage_are_not_imported`.
