# Where the time goes after the first structural changes

[Another entry](where-the-time-goes.md#706f2dc9-without-avx-512) has the runs: `706f2dc9` for `peak`, 1,000 events/s, `listing` and `crash`, and `2ba4ab2c` for the others, each against 0.3.0 on a Zen 3 without AVX-512.
This is the [latency budget](latency-budget.md) of the second run of each, in mean ms.

| hop | 1,000/s | `peak` | `peak`, slowest 1% | `listing`, slowest 1% | `crash`, slowest 1% |
| --- | --- | --- | --- | --- | --- |
| submit | 0.08 | 0.52 | 0.9 | 21.9 | 113.5 |
| sign | 0.01 | 0.10 | 0.3 | 13.5 | 28.5 |
| seal | 0.39 | 1.34 | 3.9 | 7.9 | 21.7 |
| propose | 0.86 | 0.87 | 2.8 | 4.9 | 12.4 |
| vote | 0.78 | 1.03 | 2.1 | 3.9 | 15.0 |
| order vote | 0.73 | 0.92 | 2.1 | 2.1 | 6.3 |
| commit | 0.18 | 0.23 | 0.9 | 1.8 | 8.0 |
| execute | 0.24 | 2.19 | 5.7 | 41.4 | 318.1 |
| receipt | 0.44 | 0.67 | 1.9 | 26.5 | 38.8 |

**What changed.** Bursts are admitted instead of refused, and the median fell by a sixth or more. The p99 of `peak` is 0.8 times that of 0.3.0, against a target of 0.6.

**A wrong guess.** The cheaper engine, the flat buffers and the larger verification batches were expected to lower the CPU time of `peak` together. It did not move: 49 to 51 µs against 50 to 52.
With one fsync per write, the log no longer limits the block rate, so more rounds may have used up the gain. The block rates of these runs were not recorded.

**What remains.**

- The execution hop is the largest under load. It includes the wait for signature verdicts, which costs most without AVX-512, and the budget cannot separate the two yet.
- At 1,000 events/s, the two votes wait for a disk that all four nodes share, and the proposal takes as long as a vote. Its cause was not examined.
- In bursts, the generator and the SDK add over a quarter of the slowest events' time before a node sees them.

No quiet run with AVX-512 exists for these builds.

## A trace of each block

### Method

The runs below lasted 5 s, with 500,000 resting orders and without sealing, on a quiet 32-vCPU Zen 3. The Xeon was too loaded to time anything. To imitate the cost of AVX-512, both builds verified only 40% of each batch
of client signatures, or 30% in the later runs of `retail`. That patch, the trace and the switches for single changes were never part of the product. So **these are comparisons, and not figures of the product**.

CPU costs were also compared within one run, with two nodes of each variant. Those pairs agree within 1%, where two runs differ by up to 8%.

### The steps

Mean µs at the third fastest replica on `peak`, after the changes below. The slow blocks hold the events between the 96th and the 99.8th percentile of their blocks' times.

| step | usual block, 430 events | slow block, 1,260 events |
| --- | --- | --- |
| the round; an event waits half of it | 1,840 | 2,760 |
| the last segment reaches the leader | 320 | 670 |
| the leader verifies three tips and signs, or waits for the previous QC | 340 | 770 |
| the proposal is sent and checked | 190 | 280 |
| the vote's log write, with its queue | 580 | 850 |
| the vote is signed and sent, and two are verified | 370 | 500 |
| the order vote's log write | 510 | 700 |
| the order vote is sent, and the block committed | 240 | 360 |
| **execution**: a worker wakes | 110 | 120 |
| the wait for verdicts | 30 | 250 |
| routing, until the first job starts | 90 | 160 |
| until the last job starts | 230 | 990 |
| until the last job ends | 450 | 740 |
| the header and its signature | 140 | 200 |
| the frontends wake, encode and write | 470 | 940 |

So the execution hop is matching and hashing, and the hand-overs are about a quarter of it.

### The changes

[Verdicts before the commit](verification-batches.md#verdicts-before-the-commit), [reads around the seal](reads-around-the-seal.md), [work around the log writes](commit-path.md#work-around-the-two-log-writes) and
[the hot shard's large batches](hot-shard.md#the-pipeline) have their own figures. A block is also divided into up to 24 jobs of 96 events, instead of 12 of 192:

| events per job | execution hop in ms | workers, µs per event |
| --- | --- | --- |
| 192 | 1.5, 1.6 | 17.8, 18.4 |
| 96 (chosen) | 1.1 to 1.2 | 19.4 to 19.8 |
| 48 | 0.9 | 20.7 |

All together, before and after:

| profile | p50 in ms | p99 in ms | CPU in µs per event |
| --- | --- | --- | --- |
| `peak`, three alternating pairs | 7.0, 7.0, 6.8 → 6.3, 6.2, 6.4 | 11.6, 14.3, 13.1 → 12.2, 12.6, 12.7 | 43.9, 44.2, 42.6 → 45.6, 45.2, 46.0 |
| `listing` | 14.6 → 12.3 | 41 → 34 | 59 → 58 |
| `retail` at 210,000 events/s | 19.1 → 16.7 | 57 → 53 | 77 → 76 |
| `timers` | 15.4 → 14.5 | 47 → 46 | 47 → 49 |
| 1,000 events/s, with the first changes only | 3.6 → 3.8 | 7.4 → 7.4 | |

The median fell by a tenth. **The p99 of `peak` did not move beyond its noise, and its CPU time rose by 4%.**

The product itself, at `4d18f3d4` with 2,000,000 resting orders and every signature verified, alternated with 0.3.0 on the same kind of machine. Each ran `peak` for 6 s with its own generator and three new seeds, without sealing.
Steal time was at most 0.1%, nothing was refused, and no answer was wrong.

| | p50 in ms | p99 in ms | longest wait | CPU in µs per event |
| --- | --- | --- | --- | --- |
| 0.3.0 | 8.8, 8.8, 9.6 | 16.1, 17.0, 17.3 | 30, 23, 22 | 50.4, 49.6, 50.8 |
| `4d18f3d4` | 6.1, 6.1, 6.3 | 12.2, 11.6, 12.0 | 19, 18, 17 | 50.0, 49.4, 50.3 |
| with `--fault kill` and 500,000 resting orders | 6.1, 6.4, 6.3 | 12.1, 13.1, 13.7 | 19, 19, 25 | 39, 41, 40 |

So without AVX-512, the p99 is 0.71 times that of 0.3.0, against a target of 0.6. The CPU time is equal, against a target of 0.7.

### What gained nothing

| attempt, on `peak` unless stated | result |
| --- | --- |
| The program's code in huge pages | 5.25 against 5.23 cores within one run. On the loaded Xeon, 1% less. |
| Rounds of 1.4 or 1.1 ms | A p50 of 6.6 and 6.5 ms against 6.4, for 2 and 3 µs more. The proposal waits for the previous view instead. |
| No longer rounds on `listing`; at most twice as long on `retail` | A p99 of 28 against 34 ms, and then of 36 against 34; 54 against 53. Each took 3 to 4 µs more. |
| Twelve workers instead of seven, in the three runs of the product | A p50 of 6.6, 7.0 and 6.8 ms, and a p99 of 11.4, 13.4 and 12.5. |
| Three frontends | A p99 of 11.3 against 13.0 ms, which is within the noise, for 2.5 µs more. |
| History synced every 250 ms instead of 50; no checkpoint at all | The p99 of a log write stayed at 1.0 to 1.1 ms, and that of an order at 11.6 to 12.1. Without checkpoints, 1.2 µs less. |
| History frees blocks without a wake-up (kept) | 10% of its thread, which is 0.4% of a node. |

### What stands in the way

- **The CPU target and the latency target oppose each other.** While other work saturated the Xeon, rounds grew and no CPU slept, and the nodes took 20 to 29 µs per event instead of 38. Part of the fixed cost is sleep itself. A pointer chase over 256 lines took
  5 to 7 ns per line after a sleep of 100 µs, and 29 to 91 ns after one of 300 to 1,000 µs, on the same virtual CPU. We infer that the host gives the core away. So every step of a round starts with cold caches, and no function of a profile has over 6%, apart from curve arithmetic.
  By our estimate, 0.7 times the CPU needs rounds of about 4 ms, and 0.6 times the p99 needs shorter ones than today's.
- **The p99 of `peak` is that of its bursts**, in which a view outlasts the round. Its loop holds two log writes on a shared disk, and six verifications in sequence. With the log on a tmpfs, the p50 fell by 1.1 ms and the p99 was still 11.5.
  The slow blocks then queue for the seven workers, which also verify, but more workers gain nothing on this shared machine.
- **`timers`, `retail` and `crash` wait for a CPU.** A burst of `timers` has about 10,000 requests. At an estimated 55 µs each, and with the events' own costs, the nodes alone need 25 ms of all 32 vCPUs, which is the whole target.
- **At 1,000 events/s**, the proposal hop on the Zen 3 is 0.5 ms until the last segment reaches the leader, and 0.4 ms there, for three verifications and a signature with cold caches. The slowest events also wait for the preceding view. On the Xeon, the hop takes 0.3 ms.
- **Executing during the order vote** would hide up to 0.7 ms on the Xeon. It is not built. A block with a QC can still be abandoned, and the engine cannot roll back. With all four votes, only a partition abandons it, so a restart could serve as the rollback.
  But a sealed request cannot be read before its commit, so the default would gain nothing.
- **A slow shard still delays the others**, and checkpoints still write everything. [The designs](hot-shard.md#the-lag-rule) for the first need a new receipt or a new block. Deltas could save at most 3% of `peak`'s CPU time, by the run without checkpoints.
