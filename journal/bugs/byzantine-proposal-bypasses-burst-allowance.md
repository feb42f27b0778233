Since fixed; see [attached requests](../attached-requests.md#a-proposal-beyond-its-allowance).

# A faulty leader's proposal bypassed the relay quota

**Found** by tracing the simulator's refusals under `inflate-blocks`, after the one-way delay rose from 30 to 150 ms. One reply gave each honest replica 5,256 requests of 128 events.
That is five times what the quota allows a proposal, and it filled the backlog until all orders were refused.

**Cause.** A proposal's requests are fetched even in a deficit, and the burst allowance limits only the units beyond the size that was charged for the fetch. That assumed a proposal to declare no sizes.
But a voter reuses the availability check of a segment that it already holds, with its declared sizes. Those were charged to a balance that was already at its minimum, and nothing was left for the allowance to limit.

On fast links, the complaint removes such a leader before its log has grown. Here an honest operator was excluded after the change of the delay, so the faulty one led again.

**Failed attempt.** `d057a5f` charged a proposal's fetch the minimum size, so that the allowance limited the rest. The test passed, but a model-run test on real processes found a worse bug.
Clients that send each request to one node put every honest peer in deficit. An honest leader's proposal then exceeded the allowance and its view failed, and meanwhile the next leader's log outgrew the allowance too.

| split load, events/s | round trip | fault | another trader's longest wait, with the change | without it |
| --- | --- | --- | --- | --- |
| 250,000 | 100 ms | none | 17.1 s | 1.8 s |
| 150,000 | 100 ms | one node down | 13.8 s | 1.6 s |
| 250,000 | 30 ms | one node killed | 13.9 s | 1.1 s |

That needs no faulty operator, so the change was undone, and **the bug is open**. A leader would first have to limit its own unshared entries to the allowance.

**Test.** `known_issue_relayed_requests_on_very_slow_links_cause_no_refusal`. Each honest node refuses over 1,000 requests.
`split_load::` in the simulator guards against the failed attempt. With that change restored, an order took 5.2 s in a burst to four nodes, and 7.5 s under a steady load on three.
