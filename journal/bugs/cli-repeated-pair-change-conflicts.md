# A repeated `set-rules` or `set-tick-size` said "Not executed"

**Found** by a model-run test of the clients. The pair had changed again between the command and its repetition.

**Cause.** The command builds its event from the current listing and rules, and compared all of that with the executed event.

**Fix.** Pairs are compared by name, and a rule that neither event changes is ignored. A price band is compared in prices: in ticks, it conflicted with itself after a tick change, and another band could pass as a repetition.
If its prices are not on the current grid, the command looks up its ID and uses the listing of the executed event.

**Cost.** None.

**Tests.** `repeated_pair_change_does_not_depend_on_later_changes` and `repeated_price_band_is_compared_in_prices_after_a_tick_change`.
