# When to repeat a fetch

## Problem

At peak on [separate machines](separate-machines.md#a-fault-while-another-replica-lags), killing one replica
while another lagged by 1 s stalled the cell for 2 to 14 s, and some runs ended with uncertified events. The
simulator could not show this, because its links had no bandwidth limit.

It now has one, per connection and lane. The scenario cuts one replica off for 1 s and kills another when it
reconnects, under a load that fills about half of each link. The lagging replica is only partitioned, or also
paused, or also without clients. In 9 of 12 such runs, orders were still pending 20 s after the load had ended.

## Cause

It was a congestion collapse. Every fetch was repeated on a timer, although TCP had lost nothing, so each
duplicate delayed the next reply beyond its timer too. In one run, the clients sent about 7 MB of
requests, and the peers queued 275 MB of them for the lagging replica. In two others they queued over 100 MB of segments, because
each delayed heartbeat fetched the whole uncommitted log again. Votes waited behind that, so every view timed out.

The first guess had been duplicated `Chain` replies. They were under 10 MB in these runs, and stopped when the
replica had caught up. The collapse continued after that.

## Options

| option | verdict |
| --- | --- |
| Exponential backoff | Not built. The 2 s promise caps it, and a reply that is slower than the cap collapses again. |
| Serve no fetch while the socket has a backlog, or drop superseded frames | Not built. The sender sees neither the kernel's buffers nor a slow reader's. |
| `Chain` on the bulk lane | Not built. A replica with a gap cannot vote anyway. |
| A probe behind each fetch | Chosen. Its reply queues behind the fetch's, so a peer is asked again only after a loss. |

A probe is sent at most every 20 ms for each peer and lane, and only after a fetch.

## What each change gains

The slowest order in s, over six runs (three variants, two seeds), with one change removed at a time. The small load is
500 requests/s on links of 0.3 MB/s, and the large one 5,000 on 2 MB/s.

| version | small | large |
| --- | --- | --- |
| before (`a3de85b` with the bandwidth limit) | 1.1, 2.2, 4.0, three unfinished | all six unfinished |
| all changes but the last row's | 1.0 to 1.2 | 1.0 to 2.2 |
| without probes | 1.0 to 1.2 | 0.9 to 1.1, and 14.7 |
| without fewer segments during a stall | 1.0 to 3.1 | 1.1 to 2.3 |
| without fetching only a log's missing segments | 1.0 to 1.3 | 1.4 to 2.5 |
| without fetching only a block's missing segments, and only if its parent is held | 1.0 to 1.5 | 1.0 to 2.6 |
| without a hedge delay that grows with the gap | 1.0 to 1.2 | 1.1 to 2.2 |
| with the old limit of 1,024 cached segments | 1.0 to 1.2 | 1.0 to 2.2 |
| with logs attached to large proposals and after a timeout | 1.0 to 1.2 | 1.0 to 2.2 |
| all, and admission up to a lag of 512 views instead of 128 | not measured | 0.9 to 1.1 |

- The hedge delay, the cache and the attachments gain nothing here. They remain for the peak, where a stall of 1 s exceeded
  the cache's old limit of 49,152 entries, so that a voter fetched whole blocks that it already held.
- Before the segment backoff, the small load still stalled for 7 s. A compact proposal names every uncommitted
  segment, and the digests alone took longer than the view timeout.
- Five runs were faster without probes. In the pair that was traced, the lag was 128 views against 131. Above
  128, the replica refused its clients' requests and then had to fetch them. That led to the last row.
- The first version let a later fetch end the probes for an earlier chain request, so a lost reply stayed in
  flight for ever. `d15cdf7` fixed it.

## On separate machines

Four eight-core servers at peak. One node is stopped, and another is killed when it resumes. The figures are the
slowest event in s, with retries. Every event was certified and no answer was wrong. The old and new builds ran
on the same machines, and the new ones also have other changes of those commits.

| build | stopped for | slowest event | refused at first |
| --- | --- | --- | --- |
| `a3de85b` | 1, 1.2, 1.2 s | 17.0, 4.0, 3.3 | 7 to 12% |
| `0586031` | 1, 1.2 s | 2.3, 12.4 | 0.3 to 0.6% |
| the same with the client change below, alternating with `a3de85b` | 1.2 s | 1.3, 1.2, 0.7 | up to 0.2% |
| the same with admission during the catch-up | 1.2 s | 1.2, 1.0 | 0.3 to 0.7% |
| the same | 0.5 s | 0.45 | none |
| the same | 3 s | 2.4 | 3% |

In the run of 12.4 s the cell committed again within 1.5 s, but under 1% of the events got their receipts only when the
load ended. That run has no count of lookups, so the cause is inferred from the code. A client that holds two
signatures of a batch for 400 ms looks up each of its events. The first batch after a stall is very large, appends evict
it from the node's cache, and each lookup decodes it again. The certificate in the first reply now certifies all the leaves
that the client has buffered. The tail did not recur in the seven later runs.
