# Events without a refusal waited 4.5 s in a crash

**Symptom.** On a healthy network, the slowest event of `crash` had no refusal of its own, and waited longer than the request lifetime of 3 s.
That looked like a request that the nodes had admitted and lost, which would break the 2 s bound.

**Method.** The report now marks the events whose account had a refused event pending in the same shard, and gives the latency of all others as `unrefused_latency_ms`.
We provoked refusals by confining the nodes to four vCPUs of a loaded machine, with `crash` at 30,000 events/s and the former overload rules. Times are in seconds.

| seed | refused | longest wait | longest outside refused chains | p99 of the generator's own lag |
| --- | --- | --- | --- | --- |
| 1 | 27% | 6.5 | 1.8 | 0.2 |
| 2 | 15% | 6.1 | 2.8 | 1.7 |

In the first run, the slowest percent spent 5.4 s on average in the SDK before its last signature, and 0.26 s from there to the receipt.

**Cause.** An account's orders for a shard keep their order. After a refusal, the SDK sends no later one until the retry has a result, and each retry waits for a backoff of up to 1 s and for the retry budget.
An order in that queue is never refused, because it has not been sent. So the bound held: it starts when an order reaches the replicas.

The report added to the confusion. An outcome from a lookup has no send time, and the report showed such an event as "last sent after 0 ms", as if one request had taken all the time. It now says that the time is unknown.

**Fix.** [The overload controller](../overload-controller.md) admits a crash that drains, so no chain is blocked. Under a real overload these waits remain, because they keep the order of an account's events.
Cancellations of other orders already overtake them.

**Not isolated.** The original runs were not repeated on a quiet machine with the new marks.
