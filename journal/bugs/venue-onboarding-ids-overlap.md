# An onboarding with the next `--id` silently deposited nothing

**Found** by a model-run test of the venue's controls. The first file used IDs 1 and 2, so equal deposits under `--id 2` were repeats, and the summary called them applied.

The [summary](clients-used-halt-reports-applied.md) now says that they had executed before, and the help says which IDs a file takes. The allocation of IDs is unchanged: with another one, an
onboarding that is repeated across the upgrade would deposit twice.

**Test.** `summary_separates_earlier_executions`.
