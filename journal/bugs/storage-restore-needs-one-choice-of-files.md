# A restore failed although a replay was possible

**Found** by a model-run test of the storage tools, in three forms. A rollback of a pruned node without an archive ignored its retained checkpoints. A damaged newest retained checkpoint hid the older ones. One damaged bit in a pruned segment failed the restore. Each error advised `--below-height 1`, which gives up the whole group.

**Cause.** Only the code for archives made a start from a retained checkpoint, and it tried one. Every segment of a backup was required, whether or not the replay read it.

**Fix.** The restore tries every retained checkpoint, newest first, and requires only the later batches. It splits a damaged segment into its intact ranges, so the gap is visible in the file names, and a damaged backup and a damaged archive complete each other. It never advises height 1.

**Cost.** A restore with damage below its checkpoint now succeeds with a warning. The node fetches those batches, and is not ready until then.

**Tests.** `restore_succeeds_whenever_an_intact_checkpoint_precedes_intact_batches` damages every subset of the files, and compares with an exhaustive search. `restore_from_an_archive_tries_each_retained_checkpoint` covers the archive. Three older tests asserted the needless failure, and now damage a batch that the replay needs.
