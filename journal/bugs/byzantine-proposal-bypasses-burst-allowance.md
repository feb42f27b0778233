# A faulty leader's proposal bypassed the relay quota

**Found** by tracing the simulator's refusals under `inflate-blocks`, after the one-way delay rose from 30 to 150 ms. One reply gave each honest replica 5,256 requests of 128 events.
That is five times what the quota allows a proposal, and it filled the backlog until all orders were refused.

**Cause.** A proposal's requests are fetched even in a deficit, and the burst allowance limits only the units beyond the size that was charged for the fetch. That assumed a proposal to declare no sizes.
But a voter reuses the availability check of a segment that it already holds, with its declared sizes. Those were charged to a balance that was already at its minimum, and nothing was left for the allowance to limit.

On fast links, the complaint removes such a leader before its log has grown. Here an honest operator was excluded after the change of the delay, so the faulty one led again.

**Fix.** A fetch for a proposal is charged the minimum size, unless the quota is suspended.

**Cost.** The view of a leader that exceeds its allowance now fails, as documented. At 120 ms, the longest wait under this attack rose from 1.7 to 2.1 s. A faulty leader could always cause that timeout by not proposing.

**Test.** `relayed_requests_on_very_slow_links_cause_no_refusal`. Without the fix, each honest node refuses over 1,000 requests.
