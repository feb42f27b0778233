# A change of the band superseded an approved change of the mode

**Found** by a model-run test of the operator's tools. `--mode post-only` was approved for an emergency, a later `--band-percent` executed, and the first was then rejected as `superseded`.

**Cause.** One proposal time covered a pair's mode, band and window, although a change sets only those that it names.

**Fix.** Under rules version 6, each has its own. A change under version 5 counts for all three, so the activation converts nothing.

**Cost.** Two timestamps per pair, at the end of a snapshot of version 6.

**Test.** `change_supersedes_only_changes_of_the_same_setting_from_rules_version_6`, and the random comparison with the reference matcher.
