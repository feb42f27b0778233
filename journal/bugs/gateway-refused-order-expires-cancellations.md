# An order that full disks refused made the later cancellations expire

**Found** by a model-run test of FIX. The nodes admitted cancellations, but one that followed a new order within 1 s was never sent. No answer named the full disk.

**Cause.** A client's calls keep their order, and the SDK retried the refused batch until its deadline. The calls behind it then had too little time left.

**Fix.** A batch with an order expires after a quarter of `request_timeout_ms`, or after 3 s if that is longer, and is then built again. If two in a row were refused for a full disk or an overload,
and a cancellation waits, the queue's orders get `not_executed` with that cause. The call order holds, because the shard has certified the batch's expiry first.

**Failed attempts.** A model-run test found two faults in the first version. It took a dead-man renewal for a cancellation, although the nodes refuse it like an order.
It also acted on one expiry, which one node's full disk and a short stall caused as well. That expiry is certified only once the shard is live again, so the second batch then executes.

Letting the cancellation pass, as the SDK does, was not tried: a refused order could then execute after a mass cancel.

**Cost.** The cancellation waits for one or two batches, 3 or 6 s by default, so it can still expire with a `request_timeout_ms` of 7 s or less. An order that outlasts a batch in a stall takes two more round trips.

**Tests.** "a request that full disks refuse lets the later cancellations execute" and "one full disk and a stall refuse no order" in `full_disks.test.js`.
