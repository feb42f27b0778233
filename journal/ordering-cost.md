# The ordering stage's CPU time

At peak, an ordering thread woke 5,500 times per second. Context switches took 28% of its samples, signatures about 13% and
hashing 7%. No hash table reached 2%. So the cost is per message and per block, not per request. A log sealed a segment every
0.5 ms and with each vote, and the block interval shrank with the backlog, so that a faster node made more blocks.

`qcx-lab bench --profile peak`, 3 or 4 s, 200,000 resting orders. Each row is one run on a shared 32-core machine.

| option | cores of the four ordering threads | µs per event, all nodes | p50 / p99 in ms | steal |
| --- | --- | --- | --- | --- |
| Before | 2.5 | 48.7 | 6.2 / 13.8 | 2.9% |
| A segment with each vote and order vote, otherwise every 2 ms | 2.3 | 47.4 | 5.1 / 11.2 | 1.0% |
| Rounds of 1.5 ms; an admission waits up to 0.5 ms for a timer | 2.1 | 46.5 | 6.2 / 61 | 2.3% |
| Rounds of 1.5 ms; it waits up to 1.5 ms | 2.0 | 43.8 | 5.5 / 10.6 | 1.5% |
| Rounds of 2.5 ms; it waits up to 1.5 ms | 1.7 | 42.1 | 6.3 / 11.8 | 0.8% |

We did not trace the p99 of 61 ms. The chosen rounds of 1.8 ms, with a wait of up to 1 ms, lie between the last two rows. They reuse the
[pacing of several groups](cheap-groups.md), and apply from 24,000 requests/s on, so light load keeps its latency.

Three small changes were not measured alone: a complete segment or proposal sets no fetch timer, a voter resumes a segment's
availability check instead of repeating it, and a vote shares its fsync with the parent's order vote when both are ready.

A round still costs two fsyncs, about seven signature operations and about 20 wake-ups per node. Fewer would need
[a commit after one round of votes](wide-area-latency.md#not-built-a-commit-after-one-round-of-votes).

With the chosen rounds and one operator killed, paused or cut off, single runs of 6 s had a p99 of 11.5, 15.9 and 9.6 ms, and no event above 29 ms.
In the simulator at 50,000 requests/s, no adversary raised the p99 above 1.5 times the healthy 6.5 ms.
