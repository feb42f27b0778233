# CPU time per event in the client

## Problem

The load generator shares 32 cores with the nodes, so the target was 2 µs per event besides signing.
The first version took about 7.6 µs at one event per signature. `perf` showed BLAKE3's scalar
compression, allocation and the decoding of four copies of each leaf.

## Measurements

`examples/event_cost.rs`: 64 clients, 1,024 events per batch. The versions ran alternately, three
times each, at a load average of 29 on 32 vCPUs. Signing, whose code did not change, varied from 9.6
to 14.5 µs between runs. The cells are µs per event for receiving; each row adds to the one above.

| version | 1 event per signature | 4 events per signature |
| --- | --- | --- |
| decode every `NodeMessage`, scalar Merkle paths | 5.00, 5.18, 5.76 | 1.71, 2.19, 2.17 |
| scan leaves in the frame, decode only the needed copy | 3.93, 4.36, 4.59 | 1.23, 1.89, 1.96 |
| hash up to 16 paths level by level in SIMD lanes | 3.24, 3.15, 3.11 | 1.84, 1.61, 1.61 |
| exact first allocation for each pipeline's queues | 2.59, 3.07, 3.05 | 1.50, 1.84, 1.51 |

The first two changes gain about 1 µs each at one event per signature, and stay. The third was a
wrong guess: allocation is prominent in the profile, but smaller blocks left sending at 2.4 µs
(its one faster run also signed faster), so it was removed.

## Result

Sending and receiving together cost about 5.6 µs at one event per signature and 2.5 µs at four, on
this busy machine. The target is missed in both cases. Signing is still the largest part: 69% and 56%.
[Reused pipelines](load-generator-cost.md) and [one proof per message](compact-results.md) came later.

## The cost before release 0.4.0

CPU time per event in `ClientCore`, without TLS and sockets, for 64 clients that share a
`VerificationCache` and batches of 1,024 events. Ranges cover three runs of
`cargo run --release -p qcx-client --example event_cost` on a 32-vCPU AMD Zen 5 virtual machine at a
load average of 29.

| events per signature | signing | rest of sending | receiving and verifying |
| --- | --- | --- | --- |
| 1 | 12.7 µs | 2.4 to 2.5 µs | 3.1 to 3.2 µs |
| 4 | 3.2 µs | 0.8 to 0.9 µs | 1.6 to 1.8 µs |

Without a shared cache, each client also verifies three signatures per batch that concerns it. A cache holds
the latest 32,768 headers, in about 16 MB. Every client that has a key receives and verifies all of that key's results, so
use a key in as few clients as possible.
