# Requests that outlive a stall

Market orders that were sent during a stall filled up to 90 s later, although a request expires by its timeout.

The first suspects were the gateway's retries and the browser's connection queue. The conformance suite showed that neither is needed:
with two nodes paused for 10 s and a timeout of 2 s, 22 orders of the plain Rust SDK executed about 8 s after their expiry.
The two running nodes had logged them in time. The merge releases every request whose fair time the new horizon covers, and only
then drops expired ones, so the first batch after a stall held all of them. The protocol promised only that no *later* batch does.

| option | assessment |
| --- | --- |
| Drop them in the merge | The smallest change, but the merge has no rules version, so old and new nodes could diverge. |
| Skip them in the engine with a new cause | Released clients cannot decode the record. |
| Skip them with `predecessor_missing` | Clients would retry, but the cause is false. |
| **Ignore them in the engine, under rules version 2** | Clients already handle a request that expires without a record. |

Only the last was built. The SDK needed no change: it signs again at each expiry while its caller waits, so a live version is
in the logs when the stall ends. The simulator's 60 s partition still heals within 2 s with all three waiting orders committed.

A request that waits for its predecessor had the same fault, because its deadline is checked at the end of a batch.

The cost is time priority. After a stall longer than `request_lifetime`, orders of different accounts rank by the arrival
of their latest version, not of their first.

## The first block's time

That fix assumed that the first batch after a stall has the current time. With two nodes paused and a timeout of 300 ms,
31 of 90 market orders still filled after the pause, in batches that were dated 11 to 287 ms into the stall. A batch's time
is the third largest watermark, and a log's watermark stops at its last request. The first test had missed this,
because its second order was signed again and again, which kept the watermarks current.

| option | assessment |
| --- | --- |
| Seal empty segments throughout a stall | They fill the limit of 2,048 uncommitted segments, and a leader that resumes may have read only the oldest. |
| Voters refuse a block with an old time | A backlog of several blocks needs such blocks, and one fast clock would cost a vote. |
| A time chosen by the leader | It changes the block format, and needs a new rule against a lying leader. |
| **Raise the watermarks when a stall ends; leaders wait up to 250 ms for them** | It acts only if a pooled request expired during the stall. |

With that, none of 36 orders filled. But a block holds at most 16,384 entries of a log, a quarter of a second at peak. In a simulation
with 17,000 expired requests, the first block was still dated in the stall, and executed 16,346 of them. So a stalled log with over 8,192
uncommitted entries now publishes a watermark of 0, and the block that reaches its end sequences the whole backlog.

Neither change covers a block that was proposed before the stall, or a lying leader.
