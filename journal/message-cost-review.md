# Review of message costs

## Problem

[Work metering](work-metering.md) answered eight reported inputs. Listing every message from the code
([the list](message-costs.md)), and writing a case for each doubtful row, found nine more costs that one client could raise
at will. In most of them a limit existed, but counted bytes or connections instead of the scarce resource.

The figures in the next table are single runs at scale 1 on a machine with a load average near 80, so only their orders of magnitude count.

| finding | before | fix | after |
| --- | --- | --- | --- |
| A frontend iteration was limited to 16 MiB, which is 166,000 logins. | 67,600 pings of one connection in one iteration | Turns of 256 calls | under 5,000 |
| Requests without an account were exempt from the turns, and are verified at intake. | 258 ms | They count as calls. | 170 ms |
| Reads queued without bound in front of blocks. | not measured alone | 4,096 per frontend and group, then 16 per connection | |
| Near the memory limit, write buffers were shrunk and doubled again and again. | `lookups`: 8 s, 3,744 MiB | Chunks of 256 KiB | 128 ms, 1,571 MiB |
| Each connection of a key got its own copy of a mass cancel. | 100 encodings | Equal messages are shared. | 1 encoding |
| The status server's 64 connections each held many requests for `/metrics`. | `/ready` unanswered for 15 s | Reports run on another thread. | 149 ms at scale 10 |
| A gateway's whole book was encoded on an order thread. | not measured | A bulk job | another client waits 51 ms |
| Every feed replay held a decoded update. | gateway 702 MiB | One at a time per token | 612 MiB |
| A WebSocket's write buffer keeps its largest size. | gateway 612 MiB | Fragments of 64 KiB | 200 MiB |

The decoded updates were the wrong guess for the gateway's memory; the write buffers were the larger part. The `lookups` case was
written for the results cache, which history no longer has, and found the write buffers instead.

## Options for calls

| option | result |
| --- | --- |
| A total rate for all connections | Not built. It must be below execution's speed divided by the number of frontends, and would slow recovery on a fast machine. |
| Pausing a connection above a rate | Not built. Its orders would wait behind its reads even on an idle node. |
| Turns without a rate, and a refusal when execution is behind | Chosen. Neither needs a setting, and a lone client keeps its speed. |

## Scans of many accounts

Nothing distinguishes a new honest account from a new colluding one, so any bound over all accounts lets the colluders cause rejections
for others. That is still better than a stall, which stops the same orders and all others.

| option | result |
| --- | --- |
| A venue-wide limit in admission | Not built. It acts after execution, so it does not bound the first burst. |
| A shard budget of 16 accounts' size | 100 accounts held the shard for 3.8 s and 5.8 s, and the other shard for a second less. A price level cost about 150 ns of CPU time, not the estimated 50, because each is a hash lookup. |
| A shard budget of 4 accounts' size | Chosen: 1.9 s on the same loaded machine. A replay of 100,000 events holds at most 30 million units of rejected scans. |

Expiries and the dead-man switch are now charged to the orders' owner. They were bounded before, because a removal costs less than its placement.

## Large reads and blocks

`depth-reads` passed on a quiet machine, but on a busy one delayed orders by 1.1 s and reads by 2.6 s. A shard with waiting readers executes
one block per poll, and each poll computed several large answers. Once that takes longer than the block interval, blocks queue up.

A time quota for reads would need a measured cost per row. Instead, the tail of a connection's backlog waits while execution is over
4 blocks behind. Run side by side on a loaded machine, the other shard's longest wait fell from 3,233 ms to 99 ms. Many connections with
short backlogs are not limited this way. [Another entry](isolation-cases.md) has the figures of all cases.
