# Latency between distant operators

At a round trip of 30 ms with 0.1% loss, peak traffic had a p99 of about 200 ms. Six one-way delays are 90. The rest had three causes:

- An order waited up to two delays for a proposal.
- A lost packet stalls its TCP connection for about 37 ms. A peer link carries about 4,500 packets/s, so we estimate that it is stalled a sixth of the time.
- At any time, about two of 64 clients are stalled at each node. A leader stopped each log at the first request that it lacked.

## Designs

`qcx-lab bench --profile peak --seconds 6`, p50 / p99 in ms. Each pair is one run on a shared 32-core machine.
The last two rows have 200,000 resting orders instead of 2,000,000. Other work landed between the runs, and steal time ranged from 1 to 7%, so differences below 10 ms mean little.

| design, each added to the one above | 30 ms, 0.1% loss |
| --- | --- |
| Before | 144 / 199 |
| Optimistic proposals | 139 / 194 |
| Copies on the bulk connection | 128 / 172 |
| Proposing requests that two peers have logged, and 16 segments per round trip | 124 / 156 |
| [Paced rounds](ordering-cost.md) | 120 / 150 |

At 2 ms, optimistic proposals gained nothing: 14.2 / 24.5 with them and 14.7 / 20.6 without. The fsync and the
processing take as long as the network there, and twice as many blocks cost CPU time. So they start at 3 ms, and copies at 8 ms.
Neither acts on a local network. The copies cost 0.1 core per node.

The simulator has no loss and no noise, so it isolates the optimistic proposals. p99 in ms at 30 ms, from `qcx-lab fairness --delay-us 15000`:

| operator 3 | before | after |
| --- | --- | --- |
| `honest` | 123 | 109 |
| `censor` | 153 | 124 |
| `slow-leader` | 191 | 179 |
| `withhold-quorum` | 138 | 137 |
| `frame-leader` | 265 | 240 |
| `drain-relay-quota` | 329 | 328 |
| `equivocate-split` | 152 | **241** |

## What failed

- **`withhold-quorum` first had a p99 of 312 ms.** A replica did not forward a QC once the next proposal had arrived,
  because that proposal used to carry it. A replica also never formed a QC below its highest one, which an optimistic child needs.
- **`equivocate-split` first had 328 ms.** The victim extends the block that loses, which wastes its one proposal, so its view fails. Only the victim
  had evidence, and one complaint excludes nobody. It now forwards its version, and the equivocator is excluded 94% of the time.
  Each return still costs one failed view. Moonshot allows a second proposal in the view, but that would change what counts as evidence.
- **An order vote could be counted after its sender's restart** if it arrived after the new heartbeat. Two connections make that
  likely, so an order vote now names its sender's nonce.
- **The delay proxy is no cheaper.** Skipping the read that returns `EAGAIN` left it at 3.0 to 3.9 cores, and was reverted. Its cost is one read
  and one write for each packet of 256 client connections, and merging packets would change the delay that it models.

## Not built: a commit after one round of votes

It would save one delay and one fsync. But the view change must then find a block that one replica committed
without anyone else holding its QC. That needs a single known leader per view, and here a view with both a QC and a TC before it can
have two. History, checkpoints and disaster recovery also assume that each committed block has one durable QC of its own
view and epoch. A fast path on four votes has the same problem: a TC may show only two of the four.

## Second pass: what a voter waits for

The simulator now has TCP's retransmissions (`retransmission_probability`). Without loss, its p99 at 30 ms is 110: six delays, up to one for a proposal, and three syncs.
With loss, views took 18.7 ms instead of 15.7. A leader's own log is a transit ahead of its peers' logs, so its proposal named requests whose retransmissions
could reach the voters only 22 ms later. Some client is always stalled, so that slowed every view. **Those segments raise no horizon**, which needs three logs.

p50 / p99 in ms at a round trip of 30 ms. The simulator has 32 clients and 2,000 orders/s for 25 s, with two seeds. The real runs are `peak` with 0.1% loss and
200,000 resting orders, for 5 s each on a quiet 32-vCPU Zen 3, with one build.

| design | simulator | real processes | kept |
| --- | --- | --- | --- |
| Before | 105 / 127, 128 | 125 / 157, 124 / 159 | |
| The leader's own log ends at its peers' highest watermark | 103 / 123, 122 | 118 / 135, 116 / 131 | yes |
| That, and a peer's segment starts no round | 103 / 119, 119 | 118 / 137, 118 / 138, 116 / 134 | no |
| Those two, and [attached requests](attached-requests.md) from 8 ms on | 102 / 117, 121 | 115 / 129 | the attachments |
| The third row without loss | 102 / 110 | 117 / 130 | |

- A peer's segment starts a round at any phase, which made 880 segments/s instead of 565. Ending that saved 1.3 µs per event, but no real latency. The simulator loses
  frames, not bytes, and so overrates fewer frames.
- We suspected the horizon's wait for the slowest log. Without it, the simulator's figures were identical.
- Whole proposals instead of compact ones gained 8 ms in one simulated run, for the same wrong reason: a real one would take 80 packets.
- Ending the own log early in every proposal delayed orders by 1 s on congested links, where views are long. Only optimistic proposals do it.

**The limit at 30 ms** is no longer loss. It is seven delays, or 105 ms, and about 2 ms for each of the seven hops and 4 for execution, which include the proxy's lateness.
The seventh delay is the wait for a proposal. A leader needs its parent's digest, and a voter its parent's QC, so only other voting rules remove it.

**At 2 ms**, optimistic proposals gained 0.8 ms in the simulator, and nothing on real processes: 15.4 / 20.9 and 15.2 / 21.0, against 15.4 / 20.3 and 15.6 / 21.9, for 3 µs more per event.
Rounds of 1.1 ms gained nothing either. The same machine has 7.1 / 14.0 without any delay, so the distance adds 6.3 to 7.9 ms to the p99, against a floor of 6.
The target of 14 needs a local p99 of 7.

The kept design, in the same kind of runs. The rows marked * are from a slower host, with 7.0 / 13.0 and 54 µs per event without any delay.

| round trip | p50 | p99 | p99.9 | floor |
| --- | --- | --- | --- | --- |
| 2 ms | 15.4, 15.6, 17.6* | 20.3, 21.9, 24.9* | 23, 26, 28* | 6 |
| 30 ms, 0.1% loss* | 117, 116 | 133, 130 | 157, 141 | 90 |
| The same with a killed operator* | 121 | 192 | 217 | 90 |
| 72 ms, 0.1% loss* | 264 | 299 | 368 | 216 |

A third run at 30 ms had 34% steal time and a p99 of 233. With an operator dead, a receipt needs all three client connections, and the slowest 1% spend 62 ms in that hop. Nothing hedges them.

## The rules and their constants

An order needs six one-way delays: request, segment, proposal, vote, order vote and result. Each replica
measures the round trip to its peers, and adapts as follows. The voting and commit rules stay the same.

- From a round trip of 3 ms on, the next leader sends an **optimistic proposal** as soon as it has voted, without the
  parent's QC. Voters hold it until they have that QC. An order then waits at most one delay for a proposal, instead of two.
  If the parent's view fails, the next view is skipped.
- From 8 ms on, segments, proposals and votes travel over both connections to a peer, because a lost packet
  stalls one TCP connection for more than a round trip. At peak this adds about 25 Mbit/s to each link. It stops while
  commits lag. A leader also proposes a request that it still lacks, if two peers have logged it and the
  previous view has a QC. It proposes its own log only as far as its peers' logs reach.
- In the same case, and always from 50 ms on, a replica **attaches** requests, so that its peers need no fetch: each one that it relays, and those of its proposal
  that a voter's log does not show. The latter applies for 10 s after either of the two has lacked a request.

With one faulty leader, an order takes up to ten one-way delays plus the view timeout. So the 2 s bound holds up to a one-way delay of 140 ms.
