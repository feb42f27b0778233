# Flow control for replies, and shares by address

This entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

## Problem

`lookups` at scale 10 [missed its target](page-faults.md). A node answered every lookup of a client that read nothing, until its
1 GiB of unsent output was full. The frontend copied each reply of 1 MiB into new pages before it read its sockets again.
Faster lookups made that worse, because nothing tied the producer's speed to the consumer's.

Every queue of reads also took turns by connection, and an address may have 10,000 connections. The lookup queue gave each new connection a fifth of
the free space, so about 50 connections excluded all others.

## Options

| option | result |
| --- | --- |
| Limit the bytes that a frontend copies per iteration | Not built. The replies would wait in its mailbox, in front of receipts. |
| Hold calls in the frontend, and reserve each one's largest reply | Not built. Most replies are a thousandth of the largest, so recovery would slow down. |
| One window per address | Not built. One connection that does not read would block all clients behind the same proxy. |
| A window of 256 KiB per connection in the stage, which the frontend acknowledges after writing | Chosen, together with handing large frames over without a copy. The two were not timed separately. |

Alternating runs of `--case lookups --scale 10`, alone on 32 cores:

| build | other shard's longest wait, ms | MiB |
| --- | --- | --- |
| `814742e` | 216, 174 | 2,260, 2,214 |
| `8c13f55` | 31, 31 | 1,352, 1,294 |

Each connection that does not read still holds one reply.

Shares follow the address, not the account: market data needs no login, and an address is fixed for the life of a connection.

The bookkeeping by address has a cost. At scale 10, `waiting-reads` delayed the other shard by 171 ms instead of 81 to 85, probably because each read updated two ordered
indexes. Ordering them by powers of two gave 154 and 94 ms, but a slightly lighter connection could then displace no read, which failed a test.
The final version compares the exact weights of its candidates. It gave 294 and 81 ms, so **one run missed the target of 250 ms**. We have not found why.


Each account's cancellations had precedence up to a third of the throughput, so three accounts displaced all orders. The existing test missed this,
because its model reported no throughput. A useful cancellation follows an order, so precedence now spends a credit that the account's orders refill.
