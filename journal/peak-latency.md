# The latency at peak

The goal was a p99 of 10 ms. The first pass reached 56 to 99 ms, and the [second](#second-pass) 34 to 38. Figures are p50 / p99 in ms at peak, and single runs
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

## Second pass

A trace of each view's steps, and a run with verification switched off (10 / 22 against 21 / 54), showed where
the time went. Three rounds of 6 s on Zen 3, with one seed per round, no steal time and no LTO. Each row adds
to the one above it.

| change | commit | p50 | p99 | node cores |
| --- | --- | --- | --- | --- |
| before | `8466f03` | 21.0, 21.4, 23.0 | 65, 51, 57 | 20.2 |
| No `memcpy` call per encoded byte | `80dd63f` | 20.5, 19.9, 22.3 | 56, 51, 65 | 20.1 |
| Overwrite obsolete files; slower checkpoint writes | `1a369aa` | 20.3, 20.5, 24.6 | 51, 51, 77 | 20.1 |
| Merge the logs during the fsync | `be7e97c` | 20.2, 19.0, 21.6 | 53, 51, 56 | 20.2 |
| Compact proposals | `9d123e9` | 18.1, 17.4, 19.8 | 47, 52, 51 | 20.1 |
| Deliver receipts during the read interval | `4692a1b` | 16.6, 18.0, 17.9 | 45, 49, 45 | 19.8 |
| Heap reserve | `6b88cd4` | 18.2, 15.3, 18.4 | 48, 44, 43 | 20.1 |
| The generator reads between sends | `1aa9ef4` | 19.5, 17.4, 18.1 | 56, 50, 48 | 20.0 |
| [Order votes](commit-path.md) | `ff03c71` | 19.0, 16.3, 17.0 | 61, 49, 47 | 19.9 |
| Kernel timestamps, and fixes unrelated to speed | `9e2b88b` | 20.0, 18.6, 17.2 | 58, 46, 45 | 20.0 |
| [Deferred verification](deferred-verification.md), three frontends | `bd02398` | 14.3, 13.2, 12.7 | 36, 45, 50 | 17.9 |
| A block waits for verdicts | `c89747f` | 12.6, 12.2, 11.7 | 32, 36, 33 | 17.7 |
| A stage takes back unstarted jobs | `62cdfc2` | 12.6, 11.5, 12.1 | 34, 31, 31 | 17.7 |
| A smaller attestation table | `db74aaa` | 12.9, 11.9, 12.4 | 32, 32, 36 | 17.8 |
| Partial proposal fetches, finer jobs, five workers | `bfb6a34` with `--no-pinning` | 12.1, 12.0, 13.0 | 31, 31, 37 | 17.8 |
| [Pinning](thread-placement.md) | `bfb6a34` | 10.1, 10.2, 11.3 | 28, 26, 30 | 17.8 |

Our first attempt at this table copied one target directory to every checkout without touching the sources, so
it most likely timed one binary 27 times. Its p50 ranged from 20 to 36, which shows the noise between machines.

Two stalls appeared on Zen 5, and the table does not show them. Deleting the 16 inputs of an index merge
blocked the disk for 300 to 400 ms. The first touch of a huge page took 6 to 9 ms, and the generator's record
touched new ones continually.

### Receipts and request bodies

Both alternatives are in `bd02398`, and were removed.

| design | result |
| --- | --- |
| One node assembles each client's receipts, without the fallback that a liar would need | In the rounds above: p50 14.2, 14.6, 14.3 and p99 57, 88, 97. A client waits for one particular node instead of the fastest three. One Zen 5 run showed no difference. |
| Bodies in the logs | Zen 5 at 30 ms with loss, one run each: p50 545 against 293. Every body crosses 12 links, so more packets are lost. At peak on a contended Zen 3: 157 against about 27. |

### What remains

At the mean, the p50 of about 8 ms on a quiet Zen 5 is 0.5 of send interval, 0.8 to the proposal's cut, a view of
1.9 with its wait and order votes, 1.3 of execution, and delivery. A burst of four times the peak needs more than
32 cores. Client sockets are the largest cost. Not built: one request for several shards, which would halve
the log entries, and speculative execution.
