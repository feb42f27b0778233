# Where a receipt waits when CPU is short

`retail`, `listing` and `crash` missed their p99 while 4 to 6 of 32 vCPUs were idle. The report now has each thread's time in the
run queue, as `node_run_queue_length_by_thread`. On `retail`, an ordering thread ran 58% of the time and waited for a CPU another 28%.

All figures are single runs of 4 to 6 s on one Zen 5 machine.

## Kept

| change | before | after |
| --- | --- | --- |
| `ArrivalMap` for the request pool, the merge, the verdicts and the deferred signatures; µs per event of ordering, on `retail` | 10.3 | 9.4, 9.1 |
| Attestations and header signatures share a packet with a vote; µs per event of ordering, on `peak` | 9.4, 9.3 | 8.9 |

`ArrivalMap` also replaced four rules that shrank tables after a burst. Three changes were not measured alone: digests hash as
integers, a log record is encoded without reallocation, and each peer gets as much time as the mailbox took. Without the last one,
4 MB of votes and segments waited in each peer socket during a crash on separate machines.

## Tried without gain, and not committed

| attempt | result |
| --- | --- |
| A higher weight for ordering and the log than for all other threads, on `listing` | p50 / p99 of 21.5 / 147 ms against 19.2 / 83 |
| One exclusive vCPU for each ordering thread, on `listing` | 18.9 / 117 ms. Ordering no longer waited, but the workers did. |
| Four workers instead of eight, on `listing` | 21.3 / 88 ms |
| Client reads every 900 µs instead of 500, on `peak` | 1.1 µs less per event, and 0.5 ms more at p50 |
| Client reads that start with a round, and admissions that wake a waiting leader, on `peak` | p50 of 7.4 and 7.3 ms against 7.0 and 7.2 |

The last row followed a wrong guess: that a leader waits 0.6 ms in each round for requests that only its peers have read. A trace of
system calls then showed an ordinary round of 2.0 ms from the seal to the commit, with 0.4 ms to the proposal, and two fsyncs of
0.3 to 0.6 ms. The mean of 3.4 ms comes from the rounds in a burst. A wake-up took 45 µs at the median.

So no order of threads helps. All four replicas verify and execute at the same moments, and a burst needs more than 32 vCPUs.
