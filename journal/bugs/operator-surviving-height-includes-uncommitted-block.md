Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# A recovery lost a fill at its surviving height

Found by a model-run test of the operator's tools. Only one node formed the QC of a block, and was killed. The others committed another block at that height, with a fill, and then lost their disks.
The plan reported that height as surviving, so nobody would have settled the receipt. An absent operator's archive also kept the lost batch, and its audit failed for good.

**Cause.** The surviving height was that of the tip, which is certified but need not be committed.

**Fix.** The plan shows, and `recoveries.toml` records, the highest height that a header or
the commit rule proves for a participant. The lost chain has one committed block at each height, and the highest QC extends all of them. So both chains agree up to that height.
Above it, a batch of the lost chain is renamed as abandoned, and the replica fetches [any surviving block](operator-uncommitted-tip-reuses-sequences.md) instead. A participant keeps its own batches, because a plan's holder could omit their headers.

**Rejected.** Counting the whole tip if three disks are stopped ones: nothing shows whether those nodes ran again.

**Cost.** The surviving height is usually one lower. With three stopped disks, the blocks between it and the anchor keep their former epoch, so a segment that ends exactly there looks abandoned.
That at first made a restore from the archive's location fail with "two chains"; the restore now follows the headers to the anchor. While such a segment is the archive's last one, a new disk fetches those batches from its peers.

**Test.** `qcx`, `cli`: `surviving_height_omits_the_uncommitted_blocks_of_the_tip`, `archive_with_a_segment_that_ends_before_the_anchor_is_restored`.
`qcx-replica`, `storage`: `log_block_is_committed_only_by_a_descendant_in_the_view_after_its_parents`.
