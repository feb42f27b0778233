# A node with a hung disk was ready

**Found** by a model-run test of nodes and disks. With one file system frozen, `/ready` stayed 200, and stopping the next operator stalled the group.

**Cause.** Readiness used the voting phase, which a blocked fsync does not change.

**Fix.** A thread writes and syncs an unnamed file in each of the node's file systems every second. No replica counts as serving unless that succeeded in the last 5 s.
Watching the age of unsynced records would miss an idle group, which writes nothing.

**Cost.** One fsync per second and file system.

**Test.** `idle_node_is_ready_only_while_writes_to_its_data_directory_complete`. A freeze needs root, so it makes the probe fail instead.
