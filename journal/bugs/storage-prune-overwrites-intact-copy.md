# Prune overwrote an intact file in cold storage

**Found** by a model-run test of the storage tools. Pruned files were copied back into the archive, and one copy was interrupted. The next `qcx prune --move-to` exited with 0, and the operator had no intact copy of that segment.

**Cause.** The upload replaced any object of the same name. It compared the copy with its source, which proves nothing about a damaged source.

**Fix.** An object with other contents is never replaced. An intact source takes the name, the other version is kept as `<file>.<hash>`, and the command warns. We did not refuse a damaged source: no peer repairs a released file, so that refusal would last, and leave only `--delete`.

**Cost.** One more request for each file.

**Test.** `prune_keeps_both_versions_of_a_file_and_gives_its_name_to_an_intact_one` moves every pair of an intact, a damaged and a truncated version.
