# A quiet group refused every request after the clocks were corrected

**Found** by a model-run test of the nodes. Only one of two groups traded while all clocks were an hour ahead. After a restart with correct clocks, the other group answered `TooFarAhead` to everything.

**Cause.** A client samples one clock for each node, which is that of the node's most advanced group. But each group judged expiries by its own log clock.

**Fix.** When a group reports a log clock that is over 10 ms ahead, the frontend passes it to the node's other groups. One faulty operator cannot set any group's log clock, so it cannot set this one.
Widening only the admission check was not enough, by reading: the log would refuse the expiry, and reads would wait an hour. A clock for each group in `Welcome` would not help released clients.

**Cost.** The quiet group's consensus time steps forward too, so its timers fire as they would have if it had committed a block under the wrong clocks.

**Test.** `pong_carries_the_log_clock_that_every_group_follows`.
