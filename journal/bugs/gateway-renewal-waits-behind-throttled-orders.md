# Dead-man renewals waited behind throttled orders

Found by reading the code. Under the nodes' rate limit, a WebSocket client's renewal took effect only after all its earlier orders, so the switch of a live client could fire.

**Cause.** Nothing passes within a client's [queue](../gateway-request-queues.md).

**Fix.** A renewal that has waited for an eighth of its timeout is also sent through the client's REST queue (`switch_renewals.rs`).

**Still open.** The answer waits for both events. Three designs that answer early were built, and run with 1,500 orders at a limit of 100 per second.
Each answered a renewal of 2 s within 0.5 s, and each replaced the late answer with a wrong result:

| design | result |
| --- | --- |
| Answer when the copy executes | The client then disarmed the switch over REST. The original armed it again, and all 1,500 orders were cancelled. |
| Let the renewal pass, with no second event | The client stopped renewing. 988 orders executed after the switch had fired, and stayed open. |
| Let it pass, and expire the waiting orders at the switch's deadline | The batch in flight already had its signed expiry, so 256 orders stayed open. |

The second event is needed while an earlier order can execute, and it must not follow the answer, because another connection can change the switch by then.
A complete fix needs an event that the shard applies only if the switch has not been set since, and therefore a new rules version.

**Cost.** A second event for a delayed renewal. The answer still waits, so a client must renew on a timer. A connection with 8,192 unanswered calls is still not read.

**Test.** "a dead-man renewal takes effect before the throttled orders end" and "known issue: a renewal is answered before its switch fires" in `throttled_calls.test.js`.
