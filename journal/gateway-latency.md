# The gateway's latency

## Problem

The target is less than 1 ms added at p99 at 20,000 events/s. In the first `qcx-lab gateway` run, FIX
delivered 2,200 events/s and REST 17,700. All runs shared a 32-vCPU machine with other jobs, at load
averages of 12 to 62. The SDK's own p99 ranged from 6 to 948 ms, so each run has a concurrent SDK probe.
The target is still missed; [gateway.md](../docs/gateway.md) has the current figures.

## Options

| Change | Measured alone | Kept |
| --- | --- | --- |
| FIX sessions in memory. The engine's file store makes several `tokio::fs` calls per message, each through the blocking pool. | From 2,600–3,200 to 16,400–17,100 events/s, and from 960 to 58–77 µs of CPU per event, in three runs each. | As `fix.in_memory_sessions`; off, because a restart resets the sessions. |
| Fsync only the ID bindings, in a write-ahead log. Commit the fjall store every 100 ms, with sorted big-endian keys. Skip lists had been 13% of the profile, mostly before the send. | WebSocket p50 above the probe: from 3.6–3.9 ms (two runs with an undisturbed probe median) to 1.5–1.9 ms (seven runs). | Yes |
| 2 runtime threads instead of 4 | 118 instead of 147 µs per event, and 1.7 instead of 2.6 ms above the probe at p50. With 1 thread: 93 µs and 2.1 ms. One run each. | Yes |
| 4 MiB memtables instead of the default | WebSocket p99 of 77, 44 and 40 ms against 11, 17 and 12 ms, alternating. | No |
| `MIMALLOC_PURGE_DELAY=-1` | No gain in one run. | No |
| No fsync, in the first design (commit 26f7074) | Not distinguishable from noise in one run. | No |

The memtable guess came from fjall's source, which frees a flushed memtable and fsyncs its manifest under
a lock that reads need. Smaller memtables made the tail worse, probably because they fsync more often.

## What remains

- Each new ID is looked up in the store under the order lock, so a store stall stops all clients. A Bloom
  filter for IDs and an index of open orders by client order ID would take the store off that path. That
  this causes the tail is a hypothesis.
- About half of the CPU time is in the kernel, mostly for waking threads: a request passes a runtime
  thread, the log writer, the SDK's thread and a runtime thread again. One thread that drives `ClientCore`
  and the sockets would remove most of these.
- REST needs one connection per request in flight, and the benchmark opens them during a stall. The
  reasons for the longer tails of REST and FIX were not isolated.
