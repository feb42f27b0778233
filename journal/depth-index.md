# A depth index instead of scan limits

This entry describes commit `62981b7`, which was reverted. The product has [a changed version](bugs/k19-failing-fok-orders.md).

## Problem

The [shard's scan budget](message-cost-review.md#scans-of-many-accounts) bounded the work of rejected `fok` orders by refusing long scans.
Four accounts could empty it, and other accounts' large orders then failed although they could fill.

## Options

| option | result |
| --- | --- |
| A guaranteed share for each account | Not built. 1,000 accounts multiply it, and a sweep above it is still refused. |
| Cumulative sums for every book | Not built. Every ordinary order would update two trees. |
| An index that each replica builds when it needs one | Not built. The metered work decides which header covers a batch, so it must be equal on all replicas. An unmetered build would hold up the other shards. |
| The replicated budget decides when a side gets an index | Chosen. |

The index has two sum trees, one in priority order and one by account. Their difference gives the other accounts' lots before any order, which
handles all three kinds of self-trade prevention. Fees round down per fill, so each entry stores its exact cost at the current taker fee.
The index skips all complete fills, and the scan's own code handles the last order.

This removed the account budgets, the rejection `scan_limit_exceeded`, a limit in admission, and all scan counting in the reference matcher.
A property test compares an indexed book with the reference. It fails if the index miscounts the taker's own orders by one.

At scale 10, `colluding-fok` delayed the same shard by 139 ms and the other by 51 ms, in one run alone on 32 cores. The earlier figures,
491 and 106 ms, were measured with four clusters at once. The node's memory rose from 210 to 392 MiB, part of which is the heap reserve that starts at 192 MiB.
We did not measure how much slower ordinary orders are on an indexed side.
