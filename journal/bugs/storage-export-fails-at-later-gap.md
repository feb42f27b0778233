# `export --to` failed at a gap after its range

Found by a model-run test of the procedures.

**Cause.** The bisection for a time took each missing batch for an earlier one.

**Fix.** It reads the next stored batch instead, and fails only if one of the two batches around the time is missing.

**Cost.** None.

**Test.** `qcx-replica`, `storage`: `a_time_is_found_before_a_gap`.
