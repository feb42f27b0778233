# What the fixes of 0.3.0 cost

`814742e` and `cc615ec` alternated three times on an otherwise idle 32-vCPU AMD EPYC machine. Nothing was tuned.
At `peak`, the medians were 9.0, 8.4 and 8.6 ms before, and 10.6, 9.0 and 8.8 ms after. The p99 was 19.5, 16.8 and 53.9 ms before, and 19.3, 38.3 and 16.2 ms after.
[The gateway's page](../docs/gateway.md#speed) has the new figures at 20,000 events/s.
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

`814742e` and `f982149` alternated in the same way, and [Performance](../docs/performance.md#against-020) has these `peak` runs. In the two pairs without steal time,
the median rose by 1.5 and 2.3 ms. The end marker's fsync is the likely cause of the increase over `cc615ec`; we did not measure it alone.

| interface at 20,000 events/s | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| FIX | 5.8, 5.2, 5.3 | 10.8, 10.4, 10.4 | 10.7, 9.4, 9.6 | 18.1, 19.8, 21.2 |
| REST | 5.7, 5.2, 5.2 | 9.5, 9.3, 9.3 | 8.2, 7.1, 7.5 | 14.5, 14.2, 13.9 |
