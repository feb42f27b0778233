Superseded by [the overload controller](../overload-controller.md), which subtracts the network delay instead of a relayed share.

# A faulty operator's requests made honest nodes refuse light traders

**Found** by a model-run test of hostile participants. On a busy machine, `bench --profile small --seconds 20 --groups 3 --rtt-ms 60 --fault inflate-blocks` had 12% of its 2,000 events/s refused.

**Cause.** The relay quota admits at least 20,000 events/s of that operator, so the backlog stayed above the 2,000 events below which nothing is shed. When the commit latency rose, the delay limit took that for a queue.
No refusal shortened it, so the threshold kept falling.

**Fix.** Ordering estimates the share of recent events that it fetched from its heaviest peer. The delay limit ignores that share of the backlog. The limits on the backlog's size still count all of it.
The same command then had no refusal, in one run of a debug build with less steal time.

**Cost.** If clients send each request to only one replica under overload, the queue delay can exceed its target [by a third](admission-split-load-exceeds-queue-delay.md).

**A wrong diagnosis.** Refusals remained when the one-way delay rose to 150 ms, and we blamed the traders' own backlog. A trace showed [another bug](byzantine-proposal-bypasses-burst-allowance.md), which is open.

**Left.** A step from 30 to 200 ms causes refusals without any faulty operator: about 330 and at most 34 per node in two runs of 6,000 requests. The median order then takes 2 s, so the backlog reaches 2,000 events,
and the estimate of the latency without a queue grows by only 20 ms per second. The SDK's retries completed every request.
We raised that estimate to three times the sustained round trip between the nodes. Up to 223 and 36 refusals remained, because that measurement needs two windows of 1 s to tell a slower network from a queue. It was dropped.

**Tests.** `relayed_requests_on_slow_links_cause_no_refusal` raises the delay to 100 ms. Without the fix, node 0 refuses 3,176 requests and the longest wait is 4.3 s. With it, none and 1.4 s.
`known_issue_large_delay_step_counts_as_an_overload` shows the rest with a step to 230 ms, at which 8 of 8 seeds have refusals.
