# A repeat after a tick change is reported as a conflict

**Found by** a review of the controls, and shown by a model-run test of the clients.

**Cause.** The repeat has another pair ID and tick count than the original, and those were compared.

**Fix.** A call matches if it builds the executed action under any listing of its pair's name. If its price is off the
current grid, its number is looked up and nothing is submitted.

**Test.** `test_repeat_after_a_tick_change_returns_the_original_outcome` in `clients/python/tests/test_listings.py`. The
command line has its test in `qcx/tests/cli/repetitions.rs`.
