Superseded by [the account registry](../account-registry.md).

# A funding file that 0.2.0 had executed was reported as not executed

**Found** by a model-run test of [the overlap check](venue-onboarding-ids-overlap.md), which caused it. The file's ID followed a registration's. Its repetition exited with 7 and advised a new proposal, which would deposit twice.
Also, the `qcx approve` of 0.2.0 turned an array of one deposit into an object, which disabled the check.

**Cause.** The check was selected by the file's shape, and gave a definite answer for records that two histories share.

**Fix.** A new onboarding marks a leading deposit with `is_range_start`, and only such a file is checked. An earlier file returns its original outcomes. If an equal deposit has used a marked ID, as when
the whole command is repeated after the upgrade, the outcome is unknown, and the message asks for a check of the balances.

**Cost.** The `qcx` of 0.2.0 refuses a marked file for its unknown field, so its approvers must upgrade. Files of earlier programs can still overlap, and are then reported as having executed before.
A repetition does not resolve that unknown outcome.

**Tests.** `funding_file_of_an_earlier_release_returns_its_original_outcomes`. `onboarding_does_not_continue_the_ids_of_another` expects exit code 4 instead of 7.
The original script's repetition now succeeds, and the script then stops at the refusal by 0.2.0.
