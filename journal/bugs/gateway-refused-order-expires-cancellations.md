# An order that full disks refused made the later cancellations expire

**Found** by a model-run test of FIX. The nodes admitted cancellations, but one that followed a new order within 1 s was never sent. No answer named the full disk.

**Cause.** A client's calls keep their order, and the SDK retried the refused batch until its deadline. The calls behind it then had too little time left.

**Fix.** A batch with an order expires after a third of `request_timeout_ms`, or after 3 s if that is longer, and is then built again. If the nodes last refused it for a full disk or an overload,
and a cancellation waits, the queue's orders get `not_executed` with that cause. The call order holds, because the shard has certified the batch's expiry first.
The first version took a dead-man renewal for a cancellation. The nodes refuse it like an order, so it blocked the queue in the same way.

Letting the cancellation pass, as the SDK does, was not tried: a refused order could then execute after a mass cancel.

**Cost.** The cancellation still waits for that third, so a `request_timeout_ms` of 4 s or less gains nothing. An order that outlasts it in a stall takes two more round trips.

**Test.** "an order that full disks refuse lets the later cancellations execute" in `stalled_calls.test.js`.
