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

## Later attempts

| attempt | result | decision |
| --- | --- | --- |
| `ArrivalMap` tries the next entry before its index (`e4bce47`), on `retail` | ordering 9.2 µs per event against 9.1 | replaced |
| It prefetches each batch's lookups, also for tombstones, accounts and keys, on `retail` | workers 36.5 against 37.9; ordering 9.3 against 9.2 | kept |
| A shard's next job starts before the header is assembled, on `listing` | p99 of 105 and 131 ms against 144 and 101 | not committed |
| Rounds of 5 ms instead of 1.8, on `peak` | 43 µs against 50, and a p50 of 9.3 ms against 7.0 | rejected |
| Load shedding tolerates a queue of 800 ms for 3 s, on `crash` with 16 generator threads | 37,486 refusals against 24,288, and 2.2 GiB against 1.7 under overload | not committed |
| No checkpoints, on `listing` | p99 of 60 ms against 105 and 131 | a bound only |

The last row is the best lead. All four replicas copy and encode their state at the same height. If they took turns, a quorum would
never wait for a checkpoint, but a download needs two signers of one height. That was not built.

## Distance from the roofline

In µs per event of `peak`, for four nodes. The floors are estimates from unit costs: 11 µs per packet, 12 per wake-up, 5.2 per
batched signature, and [1.45 per executed event](execution-memory-stalls.md#roofline). They assume today's 560 rounds per second.

| threads | measured | floor | what the floor counts |
| --- | --- | --- | --- |
| workers | 20.1 | 7.2 | four executions, and two verifications per request |
| frontends | 13.9 | 6 | about 120,000 result packets per second, and the reads |
| ordering | 8.5 | 4.5 | about 14 packets, 15 wake-ups and 7 signature operations per node and round |
| log | 2.7 | 1.5 | two writes and two fsyncs per round |
| history, checkpoints and the heap reserve | 5.2 | 2 | the first touch of 140 bytes per event and node |

## Earlier figures

These single runs are from shortly before `8a37e89`, and were not repeated.

| case | result |
| --- | --- |
| `peak` with `partition`, `reorder` and `censor` | p99 of 21, 26 and 19 ms, against a healthy 16 |
| `crash` with `equivocate` | p99 of 330 ms, and 418 overtakes |
| `retail` without AVX-512, three alternating pairs | p99 of 1.0 to 1.4 s at 102 to 106 µs; 0.1.0 had 26 s or more at 138 to 231 µs |
| `old-ids` | 20,000 old IDs among 20,000,000 events within 478 ms, from the page cache |
| A shard move under `listing` | 5.5 s with nothing refused. The longest wait was 1.2 s, and 71,654 events overtook another by up to 637 ms. |
