# Reading the clients around each seal

## Problem

A busy frontend read its sockets every 500 µs, at a phase of its own. So a peer's segment always held a request that this node had received and not read. No leader proposes, and no replica votes,
until it holds every request of the block. Its frontends' delivery also did not wake the ordering thread if a timer was due within 1 ms, and the timer for fetching that very request was.
On the Xeon, the proposal hop of `peak` took 0.49 ms, against about 0.25 for its message and signatures.

## Design

A paced replica tells its frontends when it has sealed, and when it will seal next. They read at once, while the segments are in transit. They read again so that the read ends just before the next seal, and
in between at most 850 µs apart, which keeps a read below the 1 ms from which it [needs the kernel's timestamps](fairness-by-send-times.md). A round of `peak` then has three reads instead of 3.5. A delivery waits at most 200 µs for a timer.

| option | result |
| --- | --- |
| The frontends compute the rounds' boundaries themselves | Not built. A peer whose clock is ahead starts the rounds, so the boundaries would be wrong on separate machines. |
| The seal waits for a read that it has requested | Not built. A stalled frontend would delay the segment, and with it the leader. |
| Only the two reads at the seal | Not built. Timestamps would be up to 1.5 ms late, which leaves little of the 2 ms fairness window. |
| The SDK sends once per round | Not built. It would save a third of the packets, but each trader would lose its position in the fair order. |
| Skip the `poll` call after a pause, when events are almost certain (`64510312`, removed) | 1.37 cores with and without, on two nodes each of one run. |

## Measurements

`peak` on the Zen 3, by [the method of these changes](remaining-latency.md#method), one run each.

| largest gap between reads | frontends, µs per event | p50 / p99 in ms |
| --- | --- | --- |
| 550 µs | 12.2 | 6.8 / 12.8 |
| 750 µs, three runs with other settings | 11.5 to 11.7 | 6.8 to 7.0 / 12.6 to 13.2 |
| 900 µs | 11.3 | 6.8 / 11.7 |

Against the former reads, three alternating pairs had 11.2 to 11.4 µs against 11.4 to 11.9, and a proposal hop of 0.7 to 0.8 ms against 0.8. The ordering thread pays for two more wake-ups per round.

**We had expected 0.3 ms, and this machine shows at most 0.1.** Its segments need 0.3 ms to reach the leader, and the leader 0.3 ms for its signatures, so most of the former wait was hidden behind those.
The Xeon is twice as fast at both. The gain there is not measured.

**The cost is less accurate timestamps.** In three runs of `peak` each, the largest gap between an order and one that overtook it was 0.68 to 0.76 ms with 0.3.0, and 0.82 to 1.03 ms now. It was 1.1 to 1.5 ms with one operator killed,
and 1.8 ms in one run with twelve workers. No overtake exceeded the limit of 2 ms.

## The longer gaps caused overtakes

Three of 18 later runs had overtakes beyond 2 ms, so the gap of 850 µs is gone: reads are again at most one interval apart, and still aligned with the seal. We had tested fairness only on `peak`, whose frontends rarely wait for a CPU.
These runs are of sealed `retail` at 235,000 events/s, which nearly saturates the Zen 3 even when it [imitates AVX-512](verification-batches.md#batches-that-follow-the-backlog). Each has 940,000 events, and the first had 4% steal time.

| | overtakes beyond 2 ms | largest gap in ms | node µs per event |
| --- | --- | --- | --- |
| gaps of 850 µs | 51, 10, 7, 14, 0, 0 | 3.8, 3.3, 2.4, 4.6, 1.5, 1.8 | 74 to 76 |
| gaps of 500 µs (chosen) | 1, 1, 0, 2, 0, 0 | 2.1, 2.1, 1.8, 2.9, 1.5, 2.0 | 74 to 76 |
| gaps of 850 µs, workers at a nice value of 5 with slices of 2 ms | 0, 0, 0, 0, 20, 0 | 1.4, 0.9, 1.2, 1.4, 2.4, 0.9 | 75 to 77 |
| gaps of 850 µs, unsealed | 0, 0, 0 | 1.4, 1.4, 1.4 | 70 to 72 |

On `peak`, the shorter gaps cost at most 1 µs per event and no latency. The remaining overtakes are probably those of [a frontend that waits for a CPU](fairness-by-send-times.md#tracing-the-remaining-overtakes).
Workers with a lower weight usually prevent them, but would also yield to history, to a flood at the frontends and to other programs. That was not tested, so it is not the default.
