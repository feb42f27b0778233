# A client's thread under a burst

## Problem

In one run of `retail` at full size (0.4.0, AVX-512, 2.5% steal time, a send interval of 2 ms), the slowest 1% took 286 ms, and up to 255 of them were in a load thread:

| until `submit` | `sign` | `seal`, which includes the signing of the batch | the nodes' other hops | `receipt` |
| --- | --- | --- | --- | --- |
| 89 | 15 | 57 | 31 | 94 |

A thread is over 75% busy on average, so it drains a burst slowly. Two things made that worse:

- A poll signed everything that was queued, up to 4,096 rows or 60 ms, and read no socket meanwhile. Results that had arrived waited behind younger requests.
- The cost per event grew with the backlog. Each tick loaded every pipeline, and a draft found its pipeline, event, key and subkeys evicted from the cache.

Signing is 33 to 40% of the thread's samples, and nearly half of that is one field inversion. No library shares it between signatures, and qcx writes no primitive. Keys are expanded once.

## Changes

**Steps.** A poll sends about 256 drafts, writes them, reads its sockets, and repeats. A step takes whole cores in turn, so it adds no socket write unless one core has over 256 drafts.
It keeps each account's drafts together, so the requests and signatures are the same. `Driver::poll` still returns only when all is sent. A `Client` hands out results after each step.

**Fewer cache misses.** The table of pipelines holds each one's next scan time, which any mutable access resets. Drafting prefetches in three passes, and so does the eviction of recent outcomes.

## Measurements

32 vCPUs of an AMD EPYC without AVX-512. The variants are switches in one build, alternated three times with equal seeds, for 4 s each. Every answer was checked.

With saturated load threads and nodes that have idle cores: sealed `retail`, 125,000 events/s, 4 threads, 32 clients, no signers, steal time below 0.5%.

| version | p99 ms | p50 ms | `receipt` of the slowest 1%, ms |
| --- | --- | --- | --- |
| before | 93, 112, 130 | 19, 28, 32 | 32, 46, 51 |
| fewer cache misses | 57, 78, 77 | 16, 24, 17 | 19, 29, 31 |
| and steps | 48, **94**, 58 | 15, **29**, 19 | 6, 9, 6 |

The CPU time is 31.6 to 31.8 µs per event in all nine runs, because a saturated thread spends what it saves on smaller packets.

At full size, unsealed, where 29 of the 32 vCPUs are busy, **the gain is within the noise**. The wait moves from `receipt` to `submit`:

| version | p99 ms | `receipt` of the slowest 1%, ms | generator µs per event | steal % |
| --- | --- | --- | --- | --- |
| before | 373, 204, 207 | 67, 59, 50 | 26.8, 28.4, 28.2 | 1.1, 0.1, 0.3 |
| both changes | 233, **257**, 163 | 11, 11, 10 | 28.2, 27.2, 27.9 | 0.4, 0.5, 0.1 |
| and a signer per 64 requests instead of 24 (not kept) | 199, 244, 236 | 10, 11, 13 | 27.4, 27.5, 27.1 | 1.8, 1.0, 0.1 |

## What gained nothing

Unsealed `retail` at 135,000 events/s on 4 threads, with idle cores for the signers, three runs each. The steal time was 0.1 to 5.4%.

| variant | p99 ms | generator µs | node µs |
| --- | --- | --- | --- |
| no steps | 42, 37, 35 | 34.3, 34.0, 34.1 | 137, 131, 130 |
| first version of the steps, which the next rows have too | 45, 38, 32 | 34.7, 33.9, 34.1 | 132, 131, 128 |
| a send interval of 2.5 ms instead of 1 | 40, 36, 34 | 35.6, 34.6, 34.8 | 130, 129, 129 |
| 256 rows per iteration of the generator | 43, 38, 34 | 34.8, 34.2, 34.1 | 132, 131, 129 |
| no lock while a shared header is verified | 49, 34, 36 | 34.8, 34.4, 34.8 | 129, 129, 130 |
| signers with the default scheduling policy | 46, 41, 35 | 35.3, 34.2, 34.6 | 131, 128, 129 |
| no signers | **92, 62, 54** | 28.8, 29.4, 29.3 | 127, 125, 125 |

- **The first version of the steps** took the same fraction of every core's queue, so that the oldest events went first. We expected that to halve the wait. It made eight times the socket writes,
  and on a saturated machine the frontends took 12.1 and 12.2 µs per event instead of 10.3 and 10.4.
- **An interval that follows the length of a round** was therefore not built: the longer fixed one saved nothing in total. In the SDK it would also cost a trader time priority.
- **Signers with the default policy** made a saturated machine refuse 2.1 and 4.7% of the events instead of 0.1%, while the nodes still verified a request four times or more.

## What stands in the way

The CPU time per event did not fall measurably. Beside signing, no function has over 5% of the samples. The signers lower the p99 by 40 to 50% for 5 µs per event, but only while cores are idle.
At full size, the slowest 1% now wait 120 to 210 ms to be sent, and 45 to 70 ms for the nodes. More load threads were not timed again since the nodes verify each request only twice.
