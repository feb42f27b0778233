# Resubmissions of events in flight

The first sections describe commit `62981b7`, which was reverted. The product has [a changed version](#the-reapplied-cache).

## Problem

`retail` resubmits 9% of its events. We guessed that their lookups decide its p99, and that they wait for execution's authorization.

Both guesses were mostly wrong. The p99 of all events was only about 4 ms above that of the makers' fills, which need no lookup.
A resubmission is an ordinary request on four nodes, and then one lookup on one node. That takes about 35 µs on the lookup threads, or 4% to 5% of the nodes' CPU time.
Their profile is flat: the largest function, the index search, has under a tenth.

Temporary timestamps in the node showed a median of 0.2 ms for authorization and 0.4 ms for the search. But a tenth of the searches took over 7 ms.
Those were of events resubmitted while in flight. The client had just received the outcome, and asked for it again before history had its certificate.

## Options

| option | result |
| --- | --- |
| Certify at once while a lookup waits | Not built. It would be permanent on `retail`, and the peers also delay their signatures. |
| The node sends the outcome with the duplicate record | Not built. It saves the round trip for every age, but needs a new message and a fallback. |
| Search the pipeline for a second submission at each outcome | Not built. It would index every event of a market maker. |
| A busy pipeline keeps its last 8 updates | Chosen. The resubmission still waits for its own duplicate record. |

Alternating runs of 6 s of `retail` on 32 cores, with the timestamps compiled in:

| build | steal | lookups | search p50, p90, p99 in ms | lookup cores | resubmissions minus makers, p50 and p99 in ms | all events, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| after | 6.6% | 107,000 | 0.6, 2.4, 6.3 | 0.7 | 5.2, 18 | 90 |
| before | 2.2% | 136,000 | 0.5, 7.3, 18.2 | 0.8 | 7.0, 23 | 91 |
| after | 1.1% | 113,000 | 0.3, 1.3, 4.6 | 0.7 | 3.7, 13 | 61 |
| before | 1.5% | 136,000 | 0.4, 6.9, 16.3 | 0.8 | 6.0, 27 | 82 |

The p99 of all events varies more between runs than the change can explain; another run before it had 51 ms. `crash` and `listing` were not measured.

## The reapplied cache

Lookups were 4 to 5% of the nodes' samples on their own threads, and each also costs a socket write and up to three wake-ups. The first version kept
updates only while their pipeline was busy, and saved a fifth of the lookups. A client now keeps its latest updates up to 1,024 records and fills, whatever their
account. It starts to do so at its first duplicate, so a client that never resubmits pays nothing.

Two conditions were missing from the first version. The resubmission must have the key that received the update, so that the cache shows a key nothing new.
And the duplicate record must have the update's epoch, because a disaster recovery can replace an outcome.

On `retail` at 60,000 events/s, one node received 6,000 lookups instead of 10,800, in one saturated run each. At the full rate, the same 1,024 records cover less of the run.

## When `is_resubmission` is false

Equal events under one number are one order, so a repetition can show `false` if it was in flight together with the original, or followed it
within 500 ms and needed a retry. So can an event without a bot that races a bot's otherwise equal one; `Account::get_bot` tells whose it was.
