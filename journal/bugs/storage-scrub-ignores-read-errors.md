# `/ready` passed with an unreadable local segment

Found by a model-run review of [the scrub](storage-unread-damage-counts-as-stored.md).

**Cause.** The scrub took every failed read for a segment that had moved to the archive, and skipped the rest of it. An I/O error, or a failed listing of the directory, still completed the pass.

**Fix.** The unread heights stay in the pass, behind all others, and are retried every second. `/ready` fails from the error until that pass ends, and the log names the height.
The error does not become a gap, because it may be temporary, like a lack of file descriptors.

**Cost.** A node with a bad sector is not ready, and starts no new pass, until its operator moves the file away. It keeps voting.

**Test.** `qcx-replica`, `storage`: `scrub_is_pending_while_a_local_segment_is_unreadable`.
