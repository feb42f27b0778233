Superseded by [anchor votes](../anchor-votes.md), which removed the count of stopped disks and the refund check.

# Copies of one backup counted as several stopped disks

A model-run test of the fixed procedures found it. Three operators restored the fourth's backup, as the new remedy advises. The plan showed four stopped
disks, and so no loss, although five receipts were lost.

A log does not name its operator. A backup's manifest now does, and a restore of another operator's backup ends the saved log with a record without a voting state.
Its blocks still count, and a later backup keeps the mark. Counting distinct logs was rejected, because two honest logs can be equal.
A backup of an earlier release has no manifest, so it is always treated as another operator's.
The cost is that a plan from such backups cannot show that no receipt is lost.

Test: `copy_of_another_operators_backup_is_no_stopped_disk`, `backup_without_a_manifest_is_no_stopped_disk`.
