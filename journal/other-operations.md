# Operations other than bulk trading

[The performance of 0.1.0](performance-of-0.1.0.md#other-operations) has the method and the later figures.

## Every command took 50 ms

An order took 6 ms through a running gateway, and 53 to 58 ms as `qcx order`, whatever the history's size.
The profile showed Keccak rounds: AWS-LC seeds its generator from CPU jitter, in code that it compiles
without optimization, before a process's first handshake.

| option | median of `qcx order` in three alternating runs |
| --- | --- |
| AWS-LC's default | 57, 61, 62 ms |
| `AWS_LC_SYS_NO_JITTER_ENTROPY=1`, which seeds from the kernel. Chosen. | 17, 22, 17 ms |
| rustls with `ring` | Not built: it would change the ciphers of the commit path. |

The second build also has unrelated changes to the nodes. A third of the first profile was the kernel
zeroing pages. That remains, because the allocator asks for huge pages before the command is known.

## 14,400 clients could hardly connect

A `Driver` opened all its sockets in one poll and sent no ClientHello until the next. The node evicted the
silent handshakes, and the clients timed out and started again. The node also ran the key exchange of
connections that their clients had already closed in the listen backlog.

| change | all connect | attempts per connection | all reconnect to one restarted node |
| --- | --- | --- | --- |
| none | 14 s, 18 s, over 18 s | 8 to 16 | |
| the node skips closed connections | over 18 s, twice | 3 to 5 | |
| at most 32 connects per poll | 4.0, 6.3 s | 1.0 | 8.2, 7.4, 6.5 s |
| both | 3.9, 4.1, 7.0 s | 1.0 | 4.0, 5.1, 4.4 s |

One thread does a node's handshakes, about 4,000 per second. A restart still wastes about 0.6 attempts per client.
A first try with all clients on one machine exhausted its 16,384 ephemeral ports. One run with 1,441 clients on one
machine had a p99 of 332 ms, which was not traced.

## Not fixed

- 20,000 old IDs from all over the history take 33 s, about 7 ms of each node per ID. By reading, each lookup
  decompresses and hashes a whole batch. Less needs records that can be read in parts, with their Merkle nodes.
- Idle CPU grows from 0.8% to 2.8% of a core with the state. The heap reserve, which is touched every 500 ms, is a guess.

## An abort at exit

A command that failed right after it created its client could end with SIGABRT instead of its exit code: 69 of 3,000
parallel runs of `qcx balance` with an unknown shard. The SDK's thread was detached, and AWS-LC lets no thread
start to use its generator once the process exits. Dropping the last `Client` now joins that thread, and none of 6,000 runs aborted.

A later reader found that this join could deadlock: the thread runs the application's wakers and `tracing` subscriber,
which can wait for a lock that the dropping thread holds. The wait now ends after 2 s. Tests cover that, a drop inside
a future and a drop on the thread itself.
