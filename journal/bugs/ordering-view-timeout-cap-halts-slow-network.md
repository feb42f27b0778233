# The view timeout's limit halted a group on a slow network

**Found** by a model-run test of this round's fixes. With a stable one-way delay of 550 ms between the nodes, no order committed. Release 0.2.0 kept trading.

**Cause.** The fix for [K14](k14-view-timeouts-diverge.md) lowered the limit from 700 to 500 ms, so every replica timed out before the proposal arrived.
Any constant limit halts some network, and 700 ms would not fit three failed views into the 2 s bound.

**Fix.** The limit is three one-way delays, between 500 ms and 4 s. The delay comes from the existing probes: each peer's shortest round trip in two sampling windows, and of those
the second largest. A window ends only with a probe that was sent 1 s after it began, so the replies that one outage held back cannot raise the estimate. Neither can one operator.
One fast reply lowers a peer's estimate. After four failed views, a replica also probes without pending requests.
Up to a round trip of 333 ms, the limit is K14's.

The existing estimate of the round trip was not usable: it grows by 1 ms per second, so it would need many minutes.

**Cost.** In the simulator, the first order after a step to 550 ms takes 5 to 7 s, and later ones about 3 s. At 1 s they take up to 14 s and mostly 4 to 6 s.
Above a round trip of 333 ms, a failed view can last longer than before. As before, such a network needs `network.peer_timeout_ms` above four round trips to reconnect.

**Tests.** `group_commits_at_a_stable_one_way_delay_above_500_ms` covers 550, 750 and 1,000 ms, also with a node down, and fails with a constant limit.
`view_timeout_exceeds_500_ms_only_while_two_peers_are_persistently_slow` covers the estimate.
K14's tests pass unchanged, as do 2,000 seeds from 47100000. The original case passes on real processes in 3 of 3 runs.
