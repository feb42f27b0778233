# Cancel on disconnect came late, never, or hit later orders

**Found** by model-run tests of the gateway and the connectors.

| symptom | cause |
| --- | --- |
| SIGTERM left 25,000 orders of a client that was behind with its reports. If that client hung, its orders stayed for 31 s instead of 2.4 s. | The session waited for its output queue outside its `select!`, and so noticed no shutdown, timeout or revocation. |
| A gateway that regained the venue after 20 s cancelled the orders that its client had placed since on another gateway. | It repeated an unconditional mass cancel without a time limit. |
| After a tick change, a halted pair's orders were never cancelled. | The delisted predecessor has the same name, and counts as halted. |
| A restart during a halt forgot the cancellation. | It existed only in memory. |

**Fix.** The wait for the queue is a branch of the `select!`. Input continues meanwhile, up to 1 MiB of further output, because only input tells a slow client from a hung one.
The first attempt cancels each pair and expires after 1 s. Further ones cancel by order ID what was created before the disconnection, and the connection's unanswered orders. That cutoff is in the store until the end, and
a stopping gateway waits for it up to the request timeout, except during a halt. The attempts have no client order IDs, so they write no markers.

**Cost.** After an outage, each order takes an event of its own. A client that reads nothing can go on placing orders. A shard with a pruned feed has no creation times, so its retries compare order numbers.

**Tests.** `fix_disconnect.test.js`.
