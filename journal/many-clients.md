# Thousands of clients

## Problem

With 4,096 clients instead of 64, the p99 at peak was 43 ms instead of 9. Nothing measured how long 14,000 clients need to return to a restarted node.

## Costs that did not follow traffic

- A client with anything pending pinged all four nodes every 250 ms, which can double a quiet client's packets. It now samples
  clocks only once submissions have been pending for 100 ms. Our first rule, to skip nodes that had delivered a batch,
  delayed the retry after a step of shard time, and a simulator test caught it.
- Clients that started together pinged together. The first interval now depends on the client's seed.
- A timer woke each client 20 ms after its last receipt, and each flush touched the TLS state of idle connections.

We did not time these alone. Single runs on a host with 3 to 13% steal time had a p99 of 44 to 54 ms before and after them.
The p99 of the send lag went from 6.8 ms to between 2.8 and 4.3.

## Congestion control

The nodes sent with the host's BBR. We guessed that it paced quiet connections by their delayed acknowledgements and caused the whole
gap. It caused a small part. Three alternating runs of 8 s on a quiet machine without AVX-512 IFMA, built without LTO:

| nodes send with | clients | p50 ms | p99 ms | µs per event in four nodes |
| --- | --- | --- | --- | --- |
| BBR | 64 | 8.1, 7.5, 7.5 | 56.6, 17.3, 20.0 | 59.6, 57.5, 58.2 |
| Reno | 64 | 7.4, 7.4, 7.0 | 16.9, 16.6, 15.7 | 57.1, 57.0, 55.6 |
| BBR | 4,096 | 8.8, 8.8, 8.3 | 26.8, 27.7, 24.0 | 62.8, 62.3, 61.8 |
| Reno | 4,096 | 8.1, 8.4, 8.2 | 27.5, 20.5, 20.7 | 60.7, 61.9, 61.5 |

By calculation, Reno limits a connection to about 2 MB/s at a round trip of 30 ms with 0.1% loss. So a connection returns to the host's
algorithm once its socket has filled. We did not measure that on a lossy link.

## What remains

Single runs of 6 s of the final version, on the same kind of machine. The target of 20 ms for 4,096 clients is missed there.

| clients | load generator | p50 ms | p99 ms | generator µs per event |
| --- | --- | --- | --- | --- |
| 4,096 | default | 8.8 | 25.4 | 24.1 |
| 4,096 | 12 threads instead of 8 | 11.0 | 33.9 | 27.6 |
| 64 | `--no-shared-cache` | 9.7 | 63.7 | 29.3 |
| 4,096 | `--no-shared-cache` | 32.7 | 131 | 32.2 |

Without the shared cache, each client verifies three signatures per header. That takes the eight load threads to 92 and 100%,
so those two rows measure the generator. They need a run with more threads, or with load machines of their own.

## Reconnects

`bench --case reconnects` times the span from the start of the node's process to the last of 14,000 logins. These are single runs.

| version | seconds | the probes' longest wait |
| --- | --- | --- |
| Four acceptor threads instead of one | 2.40 | 64 ms |
| Also accept between handshakes, and let handshakes use all free descriptors | 1.44 | 8 ms |
| The final version, on another machine | 1.01, 0.92 | 13, 15 ms |

One thread was not timed. With four, an acceptor still ran up to 4,096 handshakes before it accepted again. We infer that the kernel's
backlog of 4,096 overflowed meanwhile, after which a client waits a second. Emptying the backlog needs room for all
handshakes at once, and they used to have only a quarter of the descriptors.
