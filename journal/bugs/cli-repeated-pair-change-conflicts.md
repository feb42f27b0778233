# A repeated `set-rules` or `set-tick-size` said "Not executed"

**Found** by a model-run test of the clients. The pair had changed again between the command and its repetition.

**Cause.** The command builds its event from the current listing and rules, and compared all of that with the executed event.

**Fix.** Pairs are compared by name, and a rule that neither event changes is ignored.

**Cost.** None. A `--price-band` is compared in ticks, so its repetition after a tick change is still a conflict, which shows the original outcome.

**Tests.** `repeated_pair_change_does_not_depend_on_later_changes` and `known_issue_price_band_conflicts_with_itself_after_a_tick_change`.
