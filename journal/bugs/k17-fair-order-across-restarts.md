# Restarts lost the order of the requests in flight

**Found** in the project's own limits. **It is only partly fixed.** In a scripted simulation, eight clients each send an order during a stall, 20 ms apart, and then nodes lose power.

| case | result |
| --- | --- |
| One node restarts while another is down | The order holds, from the two surviving logs. The [overtakes at peak load](../restart-time.md#open) were not reproduced. |
| All four restart | The orders executed in random order, for three causes. |

| cause | fix |
| --- | --- |
| Requests reached the write-ahead log with the next vote, and a stall has none. | They are written after 10 ms without a vote. The first fix waited for the heartbeat, and so lost the last 200 ms. |
| A restarted replica admitted the clients' retries while it verified the restored requests. | It admits nothing until those are logged. |
| The first verified request could get the published watermark as its timestamp. The log raised that by 1 ns, to the second request's, so their digests decided. | The timestamps start 1 ns later. |

**Cost.** Up to 100 more writes per second for each active group that stalls or votes less often than every 10 ms, and a restarted replica admits requests only after it has verified its backlog.

## Left

- **Requests of the last 10 ms and one fsync before all four lose power.** No disk holds them, so no algorithm can know their order.
  Two runs in which the same two signed requests arrive in opposite orders leave equal disks, and the clients can retry in the same order. Both runs then execute them alike, so one is unfair.
  A request's own expiry cannot decide, because its sender chooses it. We also wrote each request at once instead of after 10 ms. The test's orders still executed in random order, because the power fails before any write ends.
- **A restart beside a lying operator** is two faults.
- **A shard's move.** The source skips the requests behind the move, and their clients sign them again for the new group. We made the SDK resend each request a fixed delay after its first send, which restores the spacing.
  With a move of 250 ms, a delay of 500 ms kept the order of the eight requests, and one of 100 ms did not. It was dropped: a request that is first sent after the announcement would overtake all the delayed ones,
  as would a client that ignores the delay. Carrying the requests in the final state covers only those before the freeze. A fix needs a certified stream from the source group to the new one, which was not built.
- **An operator that races a nearby trader** stays within the promise, because the honest timestamps overlap. We tried to [equalize the arrival times](../byzantine-defences.md#narrowing-the-race-window), and the racer defeated that by answering pings late.
  No ordering rule excludes every race. An operator that reads A, and has faster links than the trader, can deliver its own B to all honest replicas before A arrives at any. They cannot tell that from a B that was sent first, for which the promise requires that B executes first.
  So the operator must not be able to read A. That needs sealed orders, which are a new feature.

**Tests.** `fair_order::` in the simulator, which includes `power_loss_of_all_nodes_keeps_only_each_accounts_order_of_unsynced_requests` and
`known_issue_shard_move_reorders_the_requests_in_flight`, and `operator_overtakes_a_nearby_trader_only_while_honest_arrivals_overlap`.
