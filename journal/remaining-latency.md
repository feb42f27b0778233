# Where the time goes after the first structural changes

[Performance](../docs/performance.md#against-030) has the runs: `706f2dc9` for `peak`, 1,000 events/s, `listing` and `crash`, and `2ba4ab2c` for the others, each against 0.3.0 on a Zen 3 without AVX-512.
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
