# Signing a burst on several threads

## Problem

In a quiet run of `crash` with AVX-512, the slowest 1% of the events spent 392 of their 504 ms before the SDK saw them. The surge has 515,000 events/s for 2 s,
nearly all with their own signature. At 25 µs each, that needs 13 cores, and the generator has 8 threads. A trader's `Client` has one, which limits it to about 40,000 requests/s.

A `perf` profile of `retail` on a busy Xeon (model 207), classified by call stack, in µs per event:

| signing | kernel | pipelines | TLS | assembler | proofs | decoding | encoding | eight smaller parts | sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13.2 | 2.5 | 2.1 | 1.3 | 1.2 | 1.0 | 0.6 | 0.6 | 3.3 | 25.7 |

So no change of the bookkeeping can gain a tenth, and [the earlier ones](load-generator-cost.md) did not. The generator uses no futures. A report that gave `memmove` 15% was wrong: the samples of the load threads give it 3.5%.

## Options

| option | result |
| --- | --- |
| Another library | Median µs per signature of 130 bytes, interleaved: commonware 11.2, graviola 12.2, AWS-LC 12.5. |
| A library that signs in batches | We found none for Rust. `ed25519-simd` only verifies. |
| One inversion per batch, with `curve25519-dalek`'s `compress_batch` | It would save about 5 µs. We would have to write Ed25519 around it, and qcx writes no primitive. |
| Nonces computed in idle time | It would leave about 2 µs in a burst. The same objection holds, and a nonce that is reused after a fork reveals the key. |
| More load threads | They help no trader, and cost packets in calm periods: `peak` with 4,096 clients took 25.2 µs per event on 12 threads and 21.6 on 8, and its p99 rose from 19 to 22 and from 20 to 25 ms. |
| Fork and join within one core | The driver would wait for a preempted thread, and a core has an eighth of a poll's requests. Not built. |
| **Signers that the driver never waits for** (chosen) | Below. |

## Design

A poll first drafts the requests of all its cores. From 48 requests on, it wakes up to three threads, which sign from the last request backwards. The driver sends from the first,
and signs whatever is not finished when it gets there. Ed25519 is deterministic, so the bytes do not depend on the thread, and the core and the simulator stay deterministic.
The report's CPU time includes the signers.

## Measurements

32 vCPUs of an AMD EPYC **without AVX-512**. `bb4fb389` and `03cb0b81` alternated, with the same seeds. The signers had the default scheduling policy.

| case | figure | before | with signers |
| --- | --- | --- | --- |
| `retail`, one client and thread, 45,000/s | p99 ms | 35.6, 46.8, 49.1 | 28.0, 23.9, 28.2 |
| | generator µs per event | 21.5, 21.8, 21.1 | 27.5, 24.7, 26.6 |
| | node µs per event | 157, 156, 153 | 181, 176, 177 |
| `crash`, 5 s, 1,000,000 resting orders | `submit` and `sign` of the slowest 1%, ms | 149, 173, 327 | 25, 24, 34 |
| | `execute` of the slowest 1%, ms | 296, 306, 129 | 677, 613, 466 |
| | p99 ms | 852, 563, 545 | **973, 900, 715** |
| | refused % | 0, 0, 0 | **0.81, 0.58, 0.68** |
| `retail`, 180,000/s, one run | `submit` and `sign` of the slowest 1%, ms | 18.4 | 3.2 |
| | p99 ms | 68.7 | 79.3 |
| `peak`, one run | p99 ms; generator µs per event | 15.4; 16.4 | 14.3; 16.4 |

The client is no longer the queue, and a single client gains a third or more. **The shared machine loses.** Without AVX-512 its nodes cannot carry the surge,
and the generator's lag had been throttling it. The earlier attempt with more threads found the same. The runs before this change understate the nodes' overload: traders on their own machines would not lag.

The signers therefore now run with `SCHED_IDLE`, so they take no time slice from a node or from a trader's own threads. That is safe because nothing waits for them.
**The table was not repeated with that policy, nor on a quiet machine with AVX-512.** They still share cores through SMT.

## What stands in the way

The CPU time per event did not fall. Half of it is one library call, and the rest is spread over 15 parts. On `peak`, the kernel has about 40%, because 64 clients send to four nodes every millisecond.
