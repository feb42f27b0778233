# A restart lost the proof of an equivocation

**Found** by a model-run test with a faulty operator. In an idle group, the honest nodes showed a proof, and had none after a restart.

**Cause.** Evidence was written with the next record of the write-ahead log, and an idle group writes none.

**Fix.** New evidence causes a record at once. Each key can cause three such records.

**Test.** `evidence_is_written_at_once_and_only_once`.
