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
