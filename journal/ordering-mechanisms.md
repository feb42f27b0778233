# Which ordering mechanisms stay

A review listed four mechanisms of the ordering stage that had no recorded gain, or that corrected one another.
Commit `6cb5166` holds all the removed code.

| mechanism | decision | evidence |
| --- | --- | --- |
| Merging a block before it commits (`prepare_commit`) | removed | [Within noise](peak-latency.md) when it was added, and not timed again. It copied the pending table for every block. |
| Four settings that turned defences off | removed from the node | Only experiments used them. `qcx-lab fairness --disable` replaces them. |
| Attaching a log after repeated fetches | kept | Below. |
| The relay quota's estimate of the bodies in flight | replaced by declared sizes | Below. |

## Attachments

We expected no gain. Simulated p99 in ms for seeds 1 to 3, with 1,500 pairs and compact proposals at every size:

| adversary | with attachments | without | share of time with an honest operator excluded, without |
| --- | --- | --- | --- |
| `withhold-order-votes` | 8.1, 8.1, 8.1 | 9.1, 9.0, 9.1 | 22%, 8%, 0% |
| `equivocate-split` | 9.2, 9.3, 9.2 | 10.1, 10.0, 10.1 | 0% |
| `frame-relay-quota` | 14.1, 14.7, 14.6 | 15.1, 15.1, 14.4 | 28%, 11%, 28% |

With attachments, no honest operator was excluded. Without them, an operator that sends its segments to only one
leader makes every voter fetch in that leader's views, so that it looks slow. They are a defence, not an optimization.

## The relay quota

The review named two causes of its corrective rules.

**A log entry has no size.** The quota kept a mean body size, an estimate of the bodies in flight with a decay
time, and two allowances for a log's bursts. Now each broadcast segment carries its requests' sizes, about one byte
each, and a fetch is charged before it is sent. A body above its declared size is refused. The sizes are outside the
signed segment, because only the direct recipient uses them, so stored blocks are unchanged. A proposal still has
its allowance, because its leader cannot vouch for another author's sizes.

**An entry does not say whether its author verified it.** Not built, because the flag would remove no rule. With
[deferred verification](deferred-verification.md), an honest replica logs nearly every request before its
verdict, so peers must fetch unverified entries, and a forger would mark all of its own as unverified. The allowance
for invalid signatures and the suspension during a stalled horizon therefore remain. Removing them needs
verification before logging, at all four replicas instead of two.
