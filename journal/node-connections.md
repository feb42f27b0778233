Threads and connections per group are superseded by [many groups in one node](cheap-groups.md).

# Connections and threads of a node

A wake-up takes about 37 µs and costs its sender 12 µs, and a socket call costs about the same for
200 bytes as for 16 KiB. So the node minimizes thread hops and calls. These choices follow from those
unit costs and from the libraries' source; the rejected options were not built or timed.

| problem | chosen | rejected |
| --- | --- | --- |
| Votes need the fewest hops | The ordering thread owns its peer sockets | An I/O thread adds two wake-ups per network hop |
| Deadlines below 1 ms | timerfd, re-armed only for an earlier deadline | `epoll_wait` and tokio round up to 1 ms |
| rustls reads at most 4 KiB per call | One 256 KiB read into a per-thread buffer, which rustls then reads | Such a buffer per connection needs 7 GiB for 30,000 clients |
| A large transfer delays votes in TCP | A second connection and thread per group; also for any message above 4 MiB | Priorities within one connection do not pass bytes that the kernel already holds |
| A peer floods | 500 µs per peer and iteration, then TCP backpressure | A byte budget: 256 KiB of votes is about 50 ms of signature checks |
| A peer fills another stage's mailbox | A byte quota per peer; the excess is dropped | Pausing the connection would hold its votes behind a slow stage |
| Many clients reconnect at once | Handshakes run on their own thread | On a frontend they would delay orders |

The first version used rustls with *ring* for its shorter build. rustls 0.23.49 deprecates that
provider, so the node uses aws-lc-rs.

## Measured

One run of one node of `qcx cluster up` (2 groups, 4 frontends), development build, with Python's `ssl`
module as the client. The 32-core machine had a load average above 100, which inflates CPU times.

| case | result |
| --- | --- |
| idle, no clients | 0.009 cores, 36 MiB |
| idle, 5,348 clients | 0.009 cores, 88 MiB (10 KB per connection) |
| accepting one client | 1.1 ms of CPU, 0.9 ms of it on the handshake thread |

The guess for a handshake had been 0.1 ms. At the measured cost, the single handshake thread needs
about 27 s for 30,000 clients. If a release build on a quiet machine confirms that, the listener needs
several threads. The run aimed for 12,000 clients, but the sequential client reached its 50 s limit.

## Handshake eviction

A full handshake table evicted its oldest entry, so 200 silent connections from one address evicted another address's
handshake on the peer listener. It now evicts the oldest of the address that has the most. A fixed limit per address before
the handshake was rejected by reasoning: it would refuse a burst of clients behind one proxy while the table has room.
Many addresses together can still evict a handshake.
