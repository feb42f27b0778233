# Dead-man renewals waited behind throttled orders

Found by reading the code. Under the nodes' rate limit, a WebSocket client's renewal took effect only after all its earlier orders, so the switch of a live client could fire.

**Cause.** Nothing passes within a client's [queue](../gateway-request-queues.md).

**Fix.** A renewal that has waited for an eighth of its timeout is also sent through the client's REST queue (`switch_renewals.rs`). Two simpler designs were
rejected without being built:

- Letting the renewal pass. If the client then dies, its throttled orders execute after the switch has fired, and stay open.
- Answering when the copy executes. The original could then arm a switch that the client has since disarmed over REST.

**Cost.** A second event for a delayed renewal. The answer still waits, so a client must renew on a timer. A connection with 8,192 unanswered calls is still not read.

**Test.** "a dead-man renewal takes effect before the throttled orders end" and "known issue: a renewal is answered before its switch fires" in `stalled_calls.test.js`.
