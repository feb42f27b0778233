# Open bugs of the gateway

Each was found by a model-run test, and has an expected failure. These designs were worked out, and none was built.

| bug | why the gateway alone cannot fix it |
| --- | --- |
| The `markets` channel misses a reversed change | A change of the rules is in no feed that the gateway may read. The market feed has only statuses, which `pair_status` delivers without gaps. It needs a new member of `MarketUpdate`, whose leaf clients of 0.4.0 must still decode. |
| A renewal's answer waits behind throttled orders | [The second event](gateway-renewal-waits-behind-throttled-orders.md) could be `unless_tagged` with a tag of each later setting. But the SDK and earlier gateways set the switch without a tag, so it could still undo their call. It needs a condition on the switch itself. |
| A FIX cancellation waits behind unknown ones | Each unknown one is a certified event, and a connection's requests execute in order. Passing them is safe only in the gateway's queue, while most of a burst of 200,000 is still unread in the socket. |
| A standby replays all FIX reports | Only the first gateway knows what the client has confirmed. It would have to record that position in the venue, once for each confirmation. |
| Another order spends the funds of a CCXT edit | It needs `auto_fund` on a replace, and the shard accepts a funds guard only on a new order. |

A `deadline` is compared with each gateway's own clock. It could also cap the request's `expires_at` in consensus time, which needs no change of the venue. That was not built: a gateway whose clock is late would refuse the deadlines that its own `/time` suggests, so `/time` must then report consensus time.
