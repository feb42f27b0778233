# What the fixes of 0.3.0 cost

`814742e` and `cc615ec` alternated three times on an otherwise idle 32-vCPU AMD EPYC machine. Nothing was tuned.
At `peak`, the medians were 9.0, 8.4 and 8.6 ms before, and 10.6, 9.0 and 8.8 ms after. The p99 was 19.5, 16.8 and 53.9 ms before, and 19.3, 38.3 and 16.2 ms after.
At 20,000 events/s, the new medians were 7.1 to 7.8 ms for the SDK, 9.5 to 9.7 for WebSocket, 9.9 to 11.6 for FIX and 8.7 to 9.2 for REST.
These are the old ones from the same comparison, in ms:

| interface | p50 | p99 |
| --- | --- | --- |
| SDK | 4.7, 4.7, 5.1 | 6.3, 6.0, 16.0 |
| WebSocket | 5.9, 5.5, 5.5 | 8.4, 8.0, 7.9 |
| FIX | 5.7, 5.7, 5.8 | 9.7, 9.3, 10.7 |
| REST | 6.0, 5.6, 5.6 | 10.0, 8.7, 9.9 |

The SDK's median rose by about 2.7 ms, and the gateway's by 3 to 5 ms. The likely cause is call order: a client that chooses its own numbers, as this
benchmark does, now has one request in flight, and so does each [gateway queue](gateway-request-queues.md). We did not measure the fixes one at a time,
nor requests outside an account's home shard, which take a second round trip.

An earlier comparison of `peak` with `525fcbc` gave medians of 7.1, 7.3 and 7.4 ms before, and 7.9, 8.2 and 23.8 ms after. The last run had 26% steal time.
That comparison also showed that the benchmark's FIX client failed on the new TestRequests, which it now ignores.

## With the log's second fsync

`814742e` and `f982149` alternated in the same way. The `peak` medians were 11.7, 8.0 and 7.4 ms before, and 10.9, 9.5 and 9.7 ms after. In the two pairs without steal time,
the median rose by 1.5 and 2.3 ms. The end marker's fsync is the likely cause of the increase over `cc615ec`; we did not measure it alone.

| interface at 20,000 events/s | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| FIX | 5.8, 5.2, 5.3 | 10.8, 10.4, 10.4 | 10.7, 9.4, 9.6 | 18.1, 19.8, 21.2 |
| REST | 5.7, 5.2, 5.2 | 9.5, 9.3, 9.3 | 8.2, 7.1, 7.5 | 14.5, 14.2, 13.9 |

## With tags that need no event

A third comparison, with `73d4d02`, showed no further cost. [Performance](performance-of-0.2.0.md#030-against-020) and [the gateway's entry](gateway-latency.md#the-interfaces-of-releases-020-and-030) have its figures.
The medians of `814742e` at 20,000 events/s were 4.4 to 4.6 ms for the SDK, and 5.1 to 5.4 ms through the gateway.
