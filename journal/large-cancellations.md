# A cancellation of 1,000,000 orders

## Problem

A `cancel_all` is one record, however many orders it closes. Every other removal has a record for each order, and so arrives in updates of at most 64 KiB.
The gateway applied that record in one step, and four things then delayed its other accounts:

1. The step held the account's lock on a worker thread. Each task that needed the lock, such as the check for timeouts, blocked another worker.
2. The commit of all accounts waited for that lock, and then wrote two keys for each order and one value with all reports. FIX replies wait for a commit.
3. The account's FIX session built and stored all reports in one step, which made a second such commit.
4. Each subscriber encoded or loaded the whole update on a worker thread.

## Options

| option | result |
| --- | --- |
| Only move the step off the worker threads | Not built. It leaves the commits. |
| Split the large commit | Not built. A crash in between would need a rebuild, which loses the FIX sessions and is impossible after [retention](pruned-feeds.md). |
| Pause the tracker within the record, and store its position | Not built. IDs would be bound before their update exists, so every lookup of an outcome would need a third state. |
| Store only the order numbers, and build the reports from the orders | Not built. An update that a FIX client has not received outlives its orders. |
| Close the orders in parts *before* the update | **Chosen.** The tracker, the IDs and the feed index stay atomic, and a restart needs no position. |

A part has up to 1,024 orders that no other record of the update names, so their final state does not depend on the record order. The next part waits while the account
has 8 MiB uncommitted. The stored update omits these reports, and a reader merges them back by order number, so ExecIDs and history cursors do not change.
An order can be seen as cancelled before its update is complete, which the receipt already proves. A FIX session sends 64 reports at a time, and the jobs that need the whole update hand their worker's tasks to another thread.

## Measurements

`qcx-lab gateway --cancel-all 1000000 --interfaces fix --rate 2000 --seconds 15 --set request_timeout_ms=60000`, on an otherwise idle AMD EPYC with 32 vCPUs. The versions alternated, and each cell lists three runs, in ms.

| version | longest wait of seven other accounts | of an SDK probe | until the account's own next order has its report |
| --- | --- | --- | --- |
| before, `8708a280` | 9,638, failed, 5,156 | 584, failed, 384 | 12,760, failed, 8,143 |
| in parts, `b8df563a` | 304, 382, 326 | 297, 376, 328 | 8,991, 10,787, 9,778 |

In the failed run, an event had no answer within 60 s; we did not find out which. What remains for the other accounts is the shard's own pause, which the probe sees too. The four changes were not measured separately.

The account's own FIX session still needs about 10 s, which includes sending its 1,000,000 reports. At a load average of 160, the REST answer to the cancellation itself took 12.6 s, against 7.9 s before, in one run each:
it now waits for the commits. It can therefore be `unknown` at the default timeout, and a repetition gets the count. A profile showed no function above 7%.
