# An onboarding with the next `--id` silently deposited nothing

**Found** by a model-run test of the venue's controls. The first file used IDs 1 and 2, so equal deposits under `--id 2` were repeats, and the summary called them applied.

**Cause.** An account's events took consecutive IDs. The first fix only made the [summary](clients-used-halt-reports-applied.md) say that they had executed before.

**Fix.** The IDs are 1,000,000,007 apart, so two files overlap only if their `--id` values differ by a multiple of that prime. With that alone, a command that is repeated across the upgrade would
deposit twice. If the first event is a repeat, a later one is therefore refused when an equal event has executed under its consecutive ID.

**Cost.** A repetition takes one or two more lookups per event. One across the upgrade ends with exit code 7 instead of 0. An unexpired file from before the upgrade and a new proposal with the same
`--id` hold different deposits.

**Tests.** `onboardings_with_adjacent_ids_deposit_once_each` and `repetition_of_an_onboarding_with_consecutive_ids_deposits_nothing`.
