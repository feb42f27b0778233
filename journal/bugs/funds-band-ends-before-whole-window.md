# The dynamic band ended after nine tenths of its window

**Found** by a model-run test of price protection. With a window of 20 s, a limit sell traded at 1, 18.6 s after a trade at 100.

**Cause.** A pair counted as idle once ten steps had ended, which takes little more than nine steps after a trade at the end of one.

**Fix.** Under rules version 6, it compares the time of the last trade. The restart of the average uses the same test. The mean is unchanged.

**Test.** `trade_at_any_point_of_a_step_binds_limit_orders_for_one_window_from_rules_version_6`.
