# An audit of a backup passed without reading it

**Found** by a model-run test of the operator's tools. `qcx audit --data-directory` on a backup's directory found no violation, and an export wrote empty tables.

**Cause.** A backup's objects have a hash in their names, so the directory looked like an empty history.

**Fix.** Both commands refuse such a directory, and name `qcx restore`.

**Test.** `pruned_id_gets_pruned_and_never_executes_again` tries both.
