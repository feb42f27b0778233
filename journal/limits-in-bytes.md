# Limits in bytes

**Problem.** Ordering's limits counted events or views, and stopped only admission. Model-run tests showed four results: [a hung disk](bugs/limits-hung-disk-grows-memory-without-bound.md) grew a node by 40 MB/s,
[one account's large requests](bugs/core-large-requests-stall-group.md) stalled a group, sealed requests filled the pool before any shedding, and [a narrow link](bugs/core-narrow-link-prevents-catch-up.md) prevented a catch-up.

## Shedding

Ordering reports the larger used share of two limits: the pool's 64 MiB, and 384 MiB for what is not on disk. The frontend treats it as the same share of `max_backlog_events`, if that exceeds the events. So shedding starts at half of either, and no order is admitted from 7/8 on.

Dividing the bytes by 80 and reporting one count was rejected. It would have changed the meaning of a lowered `max_backlog_events`, and the reduced limits after a restart would have admitted only 6,500 sealed requests.

## Unstored blocks

A block counts its entries, its requests, 256 bytes for each event's results and 4 KiB. A hung disk cost 275 bytes per event with batched requests. The queue of the write-ahead log has the same limit, for a disk on which only that file hangs.

| option at the limit | assessment |
| --- | --- |
| Exit | A stall of a shared volume would stop all four nodes for a restart, which needs the same disk. |
| Stop only the commits | The blocks, their fetched requests and the votes' records then grow in the tree, the pool and the log's queue. |
| **Ignore segments and proposals, and neither vote, fetch nor commit** | Chosen. To the peers it is a paused process, and it catches up as one does. It resumes at three quarters of the limit. |

**Safety.** A suspended replica only omits messages, which no rule depends on.

**Liveness.** It ends when history stores the counted blocks, which needs three signatures and no further view. A QC commits each of them, and heartbeats carry that QC, so the peers can commit them too; the replica keeps serving blocks, requests and verdicts.
A block that only order votes have committed is not counted, because the peers may need this replica's vote to commit it. Nor are the blocks of a replay, or those of an added group before its move, which stores nothing until then.

## Large requests

A replica refuses a request of over 512 bytes while its account has 4 MiB of such excess bytes in the pool, or 256 KiB once all accounts have 8 MiB. That is the burst that one proposal may relay.

Shedding by bytes alone would settle with about 45 MB in each pool. If the pools differ, a replica must fetch three of them before a later order executes, which takes over 1 s at 1 Gbit/s and exceeds the view timeout.
A replica that catches up applies no such limit: its pool holds what the peers have committed, and each refusal would cost a fetch. Fetched requests are not charged, because a faulty peer could name any account, and [a stranger's are charged to the stranger](bugs/limits-stranger-uses-an-accounts-byte-limit.md).

## What remains

- Enough accounts can still fill half of the pool, at 256 KiB each.
- The 512 unconnected blocks that a lagging replica keeps are still limited by their number.

## The simulator's limit was below a healthy replica's working set

Two tests of a stalled replica set `max_unstored_bytes` to 100 kB. The default delays of the history's sync keep more than that unstored, so healthy replicas were suspended too, and both tests failed at seed 0.
The first guess was that a suspended leader cost the views. With `can_lead` false during a suspension, the views spun whenever several replicas were suspended, so that change was reverted.
The tests, and a third with the same set-up, now sync the history after 5 ms, with unchanged assertions. The two pass at seeds 0 to 2. The product's default limit is far above the working set.
