# A chaos run damaged a group's owner file

**Found** by a 30-minute chaos run with seed 2716698133. Its second fault inverted a byte of `group-0/owner.toml`. The node then exited at its start, with an error that names the file.

**Cause.** The fault is meant to spare the node's identity file, and recognized it by its depth in the data directory.
[A later fix](storage-group-directory-of-other-operator-is-adopted.md) put a copy into each group's directory.

**Fix.** The fault spares that file by name, so it damages the same kinds of file as in 0.2.0. The manual names the remedy, a copy of the file.

**Rejected.** Letting the node rewrite a damaged owner file: nothing then shows whose votes the directory holds, so it could adopt another operator's.

**Cost.** Each group has one more small file whose damage needs an operator.

**Test.** The [long chaos run](../long-runs.md) with that seed.
