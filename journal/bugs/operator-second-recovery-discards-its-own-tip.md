# A second recovery discarded its own tip

A model-run test of the fixed procedures found it. A disk from before the first recovery joined the second and became its tip. `apply` then cut it to the first recovery's height.

The checks read the disk before the pending entries of `recoveries.toml` were applied. `join`, `approve` and `apply` now refuse a directory that still holds an earlier recovery's lost chain.

Test: `disk_that_an_earlier_recovery_abandoned_cannot_join`.
