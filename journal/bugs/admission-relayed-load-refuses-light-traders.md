# A faulty operator's requests made honest nodes refuse light traders

**Found** by a model-run test of hostile participants. On a busy machine, `bench --profile small --seconds 20 --groups 3 --rtt-ms 60 --fault inflate-blocks` had 12% of its 2,000 events/s refused.

**Cause.** The relay quota admits at least 20,000 events/s of that operator, so the backlog stayed above the 2,000 events below which nothing is shed. When the commit latency rose, the delay limit took that for a queue.
No refusal shortened it, so the threshold kept falling.

**Fix.** Ordering estimates the share of recent events that it fetched from peers. The delay limit ignores that share of the backlog. The limits on the backlog's size still count all of it.
The same command then had no refusal, in one run of a debug build with less steal time.

**Cost.** If the replicas admit different requests under overload, the queue delay can exceed its target by the ratio of all events to a replica's own.

**Left.** When the simulated one-way delay rose from 30 to 120 ms, node 0 still refused 1,279 requests, instead of 1,882. The median order then took 1.9 s, so the traders' own backlog was near 2,000.

**Test.** `relayed_requests_on_slow_links_cause_no_refusal` raises it to 100 ms. Without the fix, node 0 refuses 3,176 requests and the longest wait is 4.3 s. With it, none and 1.4 s.
`known_issue_relayed_requests_on_very_slow_links_cause_no_refusal` raises it to 150 ms.
