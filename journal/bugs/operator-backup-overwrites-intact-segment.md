# A backup replaced its intact segment with a damaged one

Found by a model-run test of the operator's tools. One flipped bit on the node reduced a backup of 21 events to 3.

**Cause.** A larger file of the same name was copied unverified over the saved one.

**Fix.** Each file is verified, and objects are named by their hash. See [the design](../verified-backups.md).

**Cost.** A node with a damaged file has no new backup until it is repaired.

**Test.** `qcx-archive`: `damaged_source_does_not_replace_the_previous_backup`.
