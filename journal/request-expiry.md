# Requests that outlive a stall

Market orders that were sent during a stall filled up to 90 s later, although a request expires by its timeout.

The first suspects were the gateway's retries and the browser's connection queue. The conformance suite showed that neither is needed:
with two nodes paused for 10 s and a timeout of 2 s, 22 orders of the plain Rust SDK executed about 8 s after their expiry.
The two running nodes had logged them in time. The merge releases every request whose fair time the new horizon covers, and only
then drops expired ones, so the first batch after a stall held all of them. The protocol promised only that no *later* batch does.

| option | assessment |
| --- | --- |
| Drop them in the merge | The smallest change, but the merge has no rules version, so old and new nodes could diverge. |
| Skip them in the engine with a new cause | Released clients cannot decode the record. |
| Skip them with `predecessor_missing` | Clients would retry, but the cause is false. |
| **Ignore them in the engine, under rules version 2** | Clients already handle a request that expires without a record. |

Only the last was built. The SDK needed no change: it signs again at each expiry while its caller waits, so a live version is
in the logs when the stall ends. The simulator's 60 s partition still heals within 2 s with all three waiting orders committed.

A request that waits for its predecessor had the same fault, because its deadline is checked at the end of a batch.

The cost is time priority. After a stall longer than `request_lifetime`, orders of different accounts rank by the arrival
of their latest version, not of their first.
