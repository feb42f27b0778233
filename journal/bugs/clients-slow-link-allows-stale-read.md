# A slow link lets a read return state from before the call

**Found by** a model-run test of the clients. A lagging node and a faulty one, 1.2 s away, showed a balance from before a
certified withdrawal.

**Cause.** A read's `min_time` came from clock samples taken at their arrival, which are too low by the link's delay.

**Fix.** Reads use an upper bound on each node's clock: the pong's time, counted from when its ping was sent. Expiries keep
the lower bound. A slow pong does not loosen a bound that it is consistent with.

**Cost.** A connection's first read waits for one pong. Freshness still assumes that the honest operators' clocks agree.

**Test.** `slow_replies_do_not_lower_the_min_time_of_a_read` in `qcx-client/tests/scripted/reads.rs`.
