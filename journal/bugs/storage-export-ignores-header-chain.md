# An export did not check that its batches form one chain

Found by a model-run review. It was not shown on real processes.

**Cause.** Each batch was verified by itself, and one of an abandoned chain has valid certificates.

**Fix.** Each header must name its predecessor's digest.

**Test.** `qcx-replica`, `storage`: `certified_history_refuses_a_batch_of_another_chain`.
