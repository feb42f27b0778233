# A busy account never trades again after a long outage

**Found by** a model-run check of clients' records. After 12 s without links, a gateway that kept sending 300 orders/s got
`not_executed` for all of them, on a healthy cluster.

**Cause.** A request expires with its oldest event. Once the backlog was as old as the timeout, its head always had a few
milliseconds left, expired in transit, and held back everything behind it. New orders aged in the queue until they were the head.

**Fix.** Chained events whose deadlines lie within 2 s (at most a third of the timeout) share the earliest of them
(`pipeline/deadlines.rs`). Such a set expires together, and the next one has the whole interval. Its requests are signed at once,
without a backoff. The caller still gets a failure only at its own deadline, because a gateway's `not_executed` relies on that.

Two options were rejected on paper. Dropping an event shortly before its deadline lets its request, which is still valid, execute
after its successors. Dropping only unsent events leaves the same loop among the requests in flight.

**Cost.** On a busy account, an event is retried for 8 to 10 s of a 10 s timeout.

**Tests.** `busy_account_resumes_after_an_outage_longer_than_its_timeout` and `event_with_a_shared_deadline_fails_no_earlier_than_its_own`
in `qcx-client/tests/scripted/recovery.rs`.

**Short timeouts.** With a timeout below three times the commit latency, one interval was too short, and the loop remained. Now, after two timeouts without a result and with no chained request left in
flight, the queued events with under 1 s left fail as `NotSent`, except those of the newest deadline. They were never signed, so none can execute out of order. The cost is that some of them
could have executed, if the outage ends just then. `busy_account_with_a_short_timeout_resumes_after_an_outage` covers timeouts from 1.8 times the latency.
