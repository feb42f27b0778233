# An onboarding with the next `--id` silently deposited nothing

**Found** by a model-run test of the venue's controls. The first file used IDs 1 and 2, so equal deposits under `--id 2` were repeats, and the summary called them applied.

**Cause.** An account's events take consecutive IDs. The [summary](clients-used-halt-reports-applied.md) now says that they had executed before, at no cost. The overlap remains.

**Failed attempt.** IDs that are 1,000,000,007 apart removed the overlap. So that a command repeated after the upgrade would not deposit twice, an event was refused if an equal one had executed under its
consecutive ID. A model-run test broke both parts: a repetition with the `qcx` of 0.2.0 deposited twice, and the refusal kept an interrupted onboarding from completing after a file with the next `--id`.
It was reverted. Any other allocation deposits twice against released programs, and with this one the two events have the same number and record.

**Tests.** `summary_separates_earlier_executions` and `known_issue_onboardings_with_adjacent_ids_overlap`.
