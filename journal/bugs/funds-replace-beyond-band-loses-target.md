# A replace beyond the dynamic band cancelled its target

**Found** by a model-run test of price protection. An account replaced the only ask with a buy above the band. The ask was cancelled and the buy too, where a rejection should have kept the ask.

**Cause.** The band's check took the best opposite price with the target still in the book. The checks of `post_only` and `fok` already left it out.

**Fix.** Under rules version 6, that price ignores the target, also where it is the reference of an idle pair. It reads at most two orders.

**Tests.** `replace_that_changes_sides_is_checked_without_its_target_from_rules_version_6`, and the random comparison with the reference matcher.
