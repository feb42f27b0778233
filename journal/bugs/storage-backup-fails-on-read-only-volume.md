# A backup of a read-only volume failed

Found by a model-run test of storage and archives. It copied nothing from a crashed node with two groups.

**Cause.** It split the shared log on the disk. Run as root, that also left logs that the node could not open.

**Fix.** It splits the log in memory. A corrupt shared log now fails the backup instead of being discarded by it.

**Test.** `qcx`, `cli`: `backup_of_a_killed_node_changes_no_file_of_the_node`.
