# Repeating `set-fee-tier` with its ID reported a conflict

**Found** by a model-run test of the command line. The repetition ended with exit code 7 and "Not executed", although that command had set the tier.

**Cause.** A repetition has a new `proposed_at`. The comparison ignored that field in every action but this one.

**Fix.** It ignores this one too.

**Test.** `tier_is_shown_paid_exported_and_removed` repeats the command, and expects a conflict for a different one.
