# Orders waited over 2 s after a long partition

**Found** by `chaos --seconds 600 --rate 1000 --groups 2 --faults split --max-fault-ms 90000 --seed 710900300`, with a wait of 3.2 s. **It is not fixed.**

| run | longest wait after the partition |
| --- | --- |
| The same command, with a debug build at a load average of 70 to 150 on 32 cores; seven partitions of 37 to 75 s | about 1.1, 1.0, 2.4, 4.7, 2.6, 4.5 and 1.3 s |
| The simulator, which charges no time for computation; 1,000 events/s from eight accounts for 75 to 78 s | 0.89, 0.34 and 0.87 s |

No answer was wrong. Partitions of 58 and 59 s gave 1.1 and 4.7 s, and the slow recoveries were followed by a slow steady state too. So the wait is probably CPU time, plus the SDK's backoff of up to 1 s.
The first guess, a chain of requests that advances only as fast as it expires, did not show in the simulator. No run on an idle machine has confirmed this.

The work grows with the partition. The clients queue 75,000 events, and sign those in flight again every 3 s. Consensus time stands still, so the replicas keep and then order every expired version.
Reopening the logs without expired entries would remove that part. It was not built, because the old segments already wait in the connections and arrive first.
The queued events themselves take time in proportion to the partition, so no fix covers every length.

**Test.** None: the miss does not occur in simulated time. `chain_of_orders_drains_within_two_seconds_of_the_heal` covers the protocol's part.
