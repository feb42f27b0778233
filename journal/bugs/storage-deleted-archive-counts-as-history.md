# A deleted archive counted as complete history

**Found** by a model-run review, and shown by a test of the storage tools. The archived files of a running node were deleted. It stayed ready, and `qcx doctor` told another operator that it could replace its disk.

**Cause.** The node learned about its archive only from a failed read or the hourly listing, and never looked for damage there.

**Fix.** Every 5 s the node requests one archived segment, and a miss causes a listing. It also verifies segments in rotation, from an arbitrary start. Lost and damaged heights become gaps, which fail `/ready` and are fetched from peers. These reads end when the node stops.

**Cost.** One request every 5 s, and 256 KiB/s of reads, for each group.

**Left.** History can grow faster than that rate, and an object store may charge for reads. So damage in a large archive can still hide for long, and a planned replacement still needs the audits.

**Test.** `damaged_or_deleted_archived_batches_become_gaps_without_a_read` replaces the test that recorded the old behaviour.
