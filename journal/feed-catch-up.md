# Feeds after an outage

After all four nodes restarted at peak, account feeds lagged for over 8 minutes. [Cell runs](restart-time.md) with an outage
of 2 s reproduced the overload, though not every time: each history thread had up to 30,000 lookups queued and read 400 MB/s
until the load ended.

## Causes

1. A client that reconnects looks up every feed, 128 at a time. Each lookup kept the index at which it was
   queued, so it fetched everything that had since arrived live, also for a feed without a gap.
2. A search ran up to the newest batch, so a lookup grew while it waited.
3. A client that timed out repeated its call, and the node searched for both copies.
4. Each feed's lookup read its batches again, and the cache held 16 MiB.

| version | result, one run each |
| --- | --- |
| `Lookup::Feeds`: one pass for all of a client's gaps | Still 26,000 queued. The slowest event took 23.6 s. |
| also current indexes, searches that end at the executed height, no repeated calls, and a cache of 384 MiB while lookups wait | The queue emptied with the backlog, 7 s after the restart. The slowest event took 7.6 s. |

The fourth cause was the first guess, and fixing it alone did not help. The changes of the second row were not measured
separately. In four later runs, the queue was empty below 20 within 5 to 6 s of the restart.

A busy feed's lookup used to restart whenever a live update arrived, and so never ended. Reports of absence now count across
restarts. A feed with an update in flight at every lookup is still polled continuously.

## No lost update

An earlier power-loss run had 69 reports of missing updates: 64 sequence gaps and 5 makers' fills. Its cluster had been erased
while the feeds lagged. Eight runs with a restart of all four nodes, one of them before these changes, let the feeds finish.
The check found no gap in them.

## A lookup that never ended

A profile of a gateway at a 20 ms round trip showed 4% of its time in lookup replies, although no update was missing. After a resumption or a periodic poll, a feed searches for its end until three operators report that it has no further update.
A feed that grows in every round trip never gets such a report, so the client fetched its updates a second time, for as long as the load lasted. On a loopback the lookup soon wins, which hid this.

A live update with three signatures now ends the search, because two honest nodes then announce every later one. In a scripted test of 50 round trips, the lookups fell from 67 to at most 8.
A reply that contains nothing new would be weaker evidence: one lying node could give it.
