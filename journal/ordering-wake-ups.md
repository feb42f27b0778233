# Ordering's wake-ups, eight groups and a round trip of 2 ms

Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

On `peak`, 41% of an ordering thread's samples were in the kernel's unlock function, which we read as the cost of waking other threads.
Commit `e56d021` has the variants below behind the environment variables in brackets. Builds had no LTO. Unless stated, a figure is one run of
3 or 4 s with 200,000 resting orders, written as p50 / p99 in ms (steal time in %). Steal time moved latency more than any design did.

## One group

| design | ordering, µs per event | healthy | `--fault kill` |
| --- | --- | --- | --- |
| No forwarding of a committed block's QC (kept) | 7.1, 7.4, 6.9 | 4.9 / 9.0 (0.7) | 4.7 / 7.0 (0.1) |
| Also no socket wake-ups during an fsync [`DEFER`] (kept) | 6.6, 6.6, 6.9 | 5.0 / 7.7 (0.4) | 4.7 / 7.3 (0.2) |
| Also segments that wait for a vote's packet [`CLOCK`, `MIN=100`] | 6.2, 6.5, 6.5 | 5.0 / 7.8 (0.1) | 5.2 / 8.8 (0.5) |

The latencies are those of the quietest of two or three runs. The worst had a p99 of 21 ms at 15% steal time.

- A trace showed a QC broadcast in 65% of all rounds, because a committed block was taken for a missing one. That fix was not timed alone.
- The third design lost: it also added 0.4 ms in the simulator.
- An fsync on the ordering thread [`INLINE`] cost 8.0 µs for ordering and the log, against 8.7. It gained no latency, and a slow disk would stop the replica.
- Re-arming a postponed timer [`REARM`] gained nothing: 6.6 against 6.5.
- On `single-signature`, ordering cost 9.6 µs with the prefetches of its tables and 9.6 without [`PF`], so they are gone.
  The tables still take 17% of the thread there, and took 31% on `retail`. Batches without an entry per request were not built.

## Eight groups

| channels [`CH`] | ordering, µs per event | all threads | latency |
| --- | --- | --- | --- |
| 4, before the QC fix | 17.1 | 57.7 | 9.0 / 15.7 (3.0) |
| 4 that start together [`OFFSET=0`], before the QC fix | 17.7 | 56.1 | 10.3 / 20.1 (1.8) |
| 4 with rounds of 4 ms, before the QC fix | 23.8 | 68.3 | 10.0 / 22.1 (5.6) |
| 1, before the QC fix | 9.9 | 47.1 | 10.9 / 19.3 (1.4) |
| 4 | 14.4 | 53.4 | 7.8 / 13.1 (0.9) |
| 2 (kept) | 11.7 | 48.3 | 8.9 / 14.2 (2.3) |
| 1 with rounds of 4.8 ms | 10.3 | 47.0 | 8.4 / 14.7 (0.3) |

Two channels keep a second thread for bursts. With 2,000,000 resting orders, the final build had 11.7 / 42.5 (9.4), 8.7 / 33.7 (0.7) and 8.7 / 22.4 (1.0).
The first and fourth seconds were slow in each run, which suggests checkpoints. That was not traced.

## A round trip of 2 ms

An order spent about 0.5 ms in the generator, 7 on the links, 2 in the proxy's lateness, 1.6 waiting for a block and 1.1 in two fsyncs.
The proxy read 0.14 ms late and wrote 0.13 ms late on average, and uses 3.5 to 4 cores.

| design | latency |
| --- | --- |
| Before | 13.9 / 19.2 (1.1) |
| The proxy counts from the kernel's timestamp [`STAMP`] (kept; it corrects the measurement, not the node) | 13.3 / 16.8 (0.2), 13.3 / 18.2 (2.2) |
| With segments that wait for a vote's packet | 14.1 / 18.6 (1.3) |
| With optimistic proposals (kept, from 1.8 ms on) | 12.5 / 16.3 (0.8) |

A short time slice for the proxy [`PRIO`] and polling on a timer [`TICK`] did not lower its lateness.
In the simulator, optimistic proposals lower the p99 from 12.1 to 11.3 ms. With `equivocate-split`, they raise it from 13.8 to 14.7, and the maximum from 16 to 28.
With 2,000,000 resting orders, the final build had no quiet run: 22.9 / 36.5 (19.5), 15.4 / 23.4 (6.2) and 13.8 / 19.2 (3.1).
