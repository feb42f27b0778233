# The latency at peak

The goal was a p99 of 10 ms. We reached 56 to 99 ms. Figures are p50 / p99 in ms at peak, and single runs
unless three are listed. Single runs on these machines differ by a factor of two, so they only hint.

## Wrong guesses

- **"Hops and fsyncs will dominate."** The estimate was 4.4 ms. CPU dominates: 115 µs per event at first,
  against a budget of 66. With all 32 threads busy, unit costs are up to twice those of a microbenchmark.
- **"Batches grow by themselves."** They do, but only once every thread is saturated. At 50,000 events/s
  the baseline's frontends took 12 cores, for batches of a few signatures and a wake-up per packet.
- **"Both machines are alike."** Two rounds of tuning were spent on 300 to 700 ms medians before we checked
  the processor: one had no AVX-512, and verification fell back to portable code.

## Changes

| change | commit | effect by itself |
| --- | --- | --- |
| Resend segments on request, not on a timer | `d00bd29` | Under CPU starvation the timer's copies saturated ordering, and a run stalled for 30 s. Not seen since. |
| Fixed-size log entries | `8bd5345` | Varint coding, a fifth of ordering's profile in that collapse, left the profile. Not timed alone. |
| Pace socket reads and proposals | `e5071ad` | None at peak on Zen 3, where verification was the limit. Not timed alone elsewhere. |
| Answer feed polls from the engine | `c046621` | Polls past a feed's end cost up to 5 cores of history decoding; history now takes 1.3 to 1.7. |
| Free archived blocks off the ordering thread | `6ec70cc` | Not timed alone. |
| One signature for an account's requests to several shards | `eb308c1` | 1.8 to 3.5 events per signature; frontends 12.4 to 10.5 cores. Less than hoped, since batches got smaller. No gain for accounts that trade in one shard. |
| AVX2 verification without IFMA | `f71d9b7` | Zen 3, alternating: 95 / 339, 103 / 172, 100 / 187 became 41 / 108, 36 / 79, 35 / 95. |
| SDK window 256 to 2,048, and uncapped signatures in the hot-shard profile | `04eb05e` | The hot shard went from about 330,000 events/s back to the offered 500,000. |

## Tried without gain

| attempt | result |
| --- | --- |
| Trim proposals to their horizon (`8e19e9c`, reverted) | Zen 3, alternating: 22.8 / 165, 21.7 / 53, 21.9 / 49 against 22.1 / 49, 21.9 / 49, 21.2 / 51. Views were 5% shorter. |
| LZ4 in the write-ahead log | At 150,000/s: 14 / 43 became 19 / 48; a write took 1.65 ms instead of 1.0. |
| Lower priority for frontends | At 150,000/s: 23 / 44. A voter waits for its own frontends, so they are on the consensus path. |
| No minimum block interval; a 4 ms relay delay; a 1 ms read interval; 3 or 6 frontends | Within noise or worse. |
| Two groups instead of one | Zen 5: 49 / 323 against 29 / 139. Each group adds fsyncs and client writes. |
| Pinning frontends and ordering to cores | Zen 5: 23 / 59 against 31 / 77. Promising, but a node cannot know which cores are its own. Not built. |

## Not built

These are analysis, not measurements.

- **Order votes** save one hop but add an fsync per view to a disk that already takes 400 MB/s. They should
  help only on long links.
- **Speculative execution** needs an engine that can roll back its indexes.
- **Verification by two replicas instead of four** would save about 2.5 cores, and 5 at one signature per
  event. It changes relay, audit and the authenticity argument.
- **Bodies in the logs** would remove the relay round trip on lossy links.
- **One assembled receipt** would remove three quarters of the client writes, about 2 cores, for one more hop.

The last three, and pinning, are where we would continue.
