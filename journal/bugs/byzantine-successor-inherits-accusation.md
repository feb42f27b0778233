# A successor inherited its predecessor's alert

**Found** by a model-run test with a faulty operator. `QcxOperatorEquivocated` stayed active after the seat had passed to an honest operator.

**Cause.** The metric counted proofs by seat.

**Fix.** It counts the proofs that verify under the seat's current key. `qcx evidence export` still returns the older ones.

**Test.** `evidence_survives_a_restart_and_does_not_count_against_a_successor`.
