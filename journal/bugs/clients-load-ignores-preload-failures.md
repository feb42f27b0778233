# `qcx load` hid rejected preload rows

Found by a model-run test of the clients. A run measured a tenth of the intended book and reported no rejection.

**Cause.** Only timed rows were counted.

**Fix.** The report has the number of preload rows that were rejected or have no receipt.

**Test.** `rejected_preload_rows_are_reported` in the CLI tests.
