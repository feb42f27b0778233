Partly superseded: [pinning, idle polling and the heap reserve](unpinned-threads.md) and [the early merge](ordering-mechanisms.md) were removed, and [execution became a pipeline](execution-pipeline.md).

# The latency at peak

The goal was a p99 of 10 ms. The first pass reached 56 to 99 ms, the [second](#second-pass) 34 to 38,
and the [third](#third-pass) 16 to 29 on Zen 5. Figures are p50 / p99 in ms at peak, and single runs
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
32 cores. Client sockets are the largest cost. Not built in this pass: one request for several shards, and
speculative execution.

## Third pass

A trace of every block, from its horizon to the clients, showed which step caused each slow receipt. Three rounds of
6 s on Zen 3, with one seed per round, almost no steal time and no LTO. Each row adds to the one above it.

| change | commit | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| before | `a3de85b` | 10.6, 10.4, 9.9 | 31, 26, 27 | 46, 35, 34 |
| [One request for several shards](request-parts.md) | `49397f1` | 12.6, 13.4, 12.0 | 38, 51, 28 | 48, 54, 36 |
| Fixes unrelated to speed; twice as many checkpoints | `c0c0ef5` | 13.8, 13.5, 11.2 | 39, 32, 29 | 45, 37, 35 |
| Handle attestations before the next block | `3890716` | 10.7, 10.9, 10.4 | 29, 25, 25 | 35, 37, 37 |
| `send` instead of `writev` | `accf98c` | 10.9, 10.6, 11.1 | 28, 24, 27 | 37, 41, 44 |
| Balance load threads by signatures | `738d134` | 12.0, 10.9, 10.0 | 32, 26, 25 | 44, 44, 34 |
| Shrink the client's tables | `6ecc26c` | 11.2, 9.7, 10.5 | 28, 26, 25 | 33, 39, 31 |
| Sort records by a cached key | `91b4c84` | 10.4, 9.9, 10.3 | 30, 23, 26 | 39, 27, 38 |
| [Short time slices](thread-placement.md#time-slices) | `dd5ff63` | 11.7, 11.2, 10.4 | 27, 23, 27 | 33, 28, 34 |
| Longer block interval, two frontends, smaller jobs | `26cf75a` | 10.6, 8.7, 10.1 | 27, 23, 25 | 38, 30, 29 |
| Boxed engines | `7485675` | 10.4, 9.8, 10.0 | 27, 24, 24 | 33, 32, 30 |
| Fixes unrelated to speed | `76e9061` | 10.6, 9.1, 10.2 | 27, 24, 25 | 33, 38, 29 |
| Pace index merges by appends | `5181119` | 10.4, 10.0, 9.6 | 26, 25, 26 | 41, 38, 38 |
| No readahead for index runs | `1170b9f` | 10.1, 8.9, 9.3 | 25, 22, 25 | 30, 25, 29 |
| Stagger the replicas' index flushes | `98038e4` | 10.4, 9.0, 9.3 | 25, 22, 24 | 30, 27, 28 |

Most rows are within noise. The clear gains were two defects:

- Execution ran a block while the attestations for it were still in its mailbox. Once it lagged, it verified
  up to half of all signatures again, and lagged more.
- An index merge opened 16 files on a disk with 8 MiB of readahead, at the same height on all four replicas. The
  log's fsync then took up to 29 ms. We blamed the merge's writes first, and pacing them did not help.

The redesign from which we expected most made latency worse by itself. It probably shortened the views and so exposed
the first defect; we did not time that fix without it. It stays for its disk use: over the whole pass, that fell from 194 to 133 bytes per event.

Alternating 60 s runs of `a3de85b` and `656ace5` on a contended Zen 3 had a p99 of 60, 116 and 46 (steal 151, 34, 55)
against 76, 29 and 34 (steal 316, 21, 44). On Zen 5 the host's load changed as much as the code did: one binary had
a p50 of 15.7, and of 11.0 about 25 minutes later.

### Tried without gain

Single Zen 5 runs. None of these was committed, except the first.

| attempt | result |
| --- | --- |
| Trim proposals to their horizon (`8e19e9c`), at 30 ms with loss | 155 / 222 against 161 / 214 |
| Fat LTO with one codegen unit | 16.0 / 47 against 17.7 / 44 at 600,000/s; the build took 6.5 minutes instead of 2.4 |
| Reno instead of BBR | 11.0 / 29, within the range of the runs around it |
| Prefault the clients' whole record | 7.3 / 15.9 against 7.0 / 14.6 |
| Shorter block and read intervals | 6.8 / 20 against 7.3 / 15.9 |

### The limits that remain

- **Peak.** On a quiet Zen 5, the mean event waits 0.5 ms to be sent and 1.3 for a horizon, which is 0.7 old at the
  proposal. Consensus takes 2.2, including two fsyncs of 0.5. Execution takes 1.7 and delivery 1.2. No step
  dominates, and smaller blocks cost CPU that the bursts need.
- **Capacity and one signature per event.** The machine is saturated. At 750,000/s an event costs 33 µs, and
  1,000,000/s with slack for bursts needs about 22.
- **2 ms round trip.** Six hops add 6 ms, and the user-space proxy takes 3.7 cores of the same machine.
- **30 ms with loss.** Some client's connection is nearly always waiting for a retransmission. A leader or voter
  that lacks its request waits too, so a view takes about 45 ms instead of 30. Not built: pushing a request to a peer
  whose watermark has passed it.

## Fourth pass

[Idle polling and two defaults](thread-placement.md#idle-polling). In three alternating 12 s runs on a quiet Zen 3, where
polling stays off, `e741066` had a p99 of 34, 28 and 27 ms, and `beddb13` of 25, 29 and 25. That includes the later start of the timed phase.

| tried without gain, and not committed | single Zen 5 runs |
| --- | --- |
| Sign with AWS-LC | About 2 cores under overload, as before. |
| Three proxy threads per node at a 2 ms round trip | 27 / 44 against 27 / 42 ms, with 6.8 cores instead of 3.9. |
