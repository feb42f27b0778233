# Verifying signatures during consensus

Frontends verified batches of about nine signatures at 22 µs each: 5.6 cores at peak on Zen 5, all on the path to
the first log entry.

| option | result |
| --- | --- |
| Two frontends, for larger batches | They saturate: p50 16 ms against 13. |
| One verifier per node, before the log | Not built. It saves about 2 cores and adds latency. |
| Log a request once two peers' logs hold it | Not built. It adds a network delay. |
| Log first, verify at two replicas meanwhile, and drop invalid requests at execution (chosen) | 2.0 cores. On Zen 3, the p50 fell from 19 to 13 ms. |

At first, execution verified at once whatever had no verdict. In a burst that doubled the work when CPU was
shortest, so a block now waits 10 µs per missing verdict. That lowered the p99 from 36–50 to 32–36 ms.

## Costs

- Catch-up and restart verified every signature. The 2,000,000-order catch-up took 6.8 s instead of 3.0, and a node
  wiped at peak had not voted after 24 s instead of 14. [Certified verdicts](restart-time.md#verdicts) removed this.
- An invalid signature in a log no longer proves that its author lies, so the author is not muted.

The second cost broke `--fault forge`, which the simulator cannot show because it charges nothing for CPU.
At peak on Zen 3:

| version | result |
| --- | --- |
| before deferral | p99 69 ms |
| the relay quota alone (`2ea5777`) | p50 248 ms, 21% refused |
| the log is not fetched after 32 replies with invalid signatures (`9f8eb2b`) | p99 246, 223 and 212 ms; nothing refused |
| that limit reached after two large replies (`947f307`, reverted) | 2 to 6% refused in three runs, with more steal time; the cause is unknown |

[relayed-forgeries.md](relayed-forgeries.md) has the design that replaced these.

## The rules that limit invalid signatures

- Only requests from a logged-in key of a registered account are ordered before verification. An account may have 16 unverified requests at first,
  and up to 2,048 as its valid requests and the venue's load grow. [During a backlog](what-limits-a-cell.md#the-deferral-limit), it may have half as many as all other accounts, up to 16,384.
- After one invalid signature, that frontend thread verifies all of the account's requests first, until the node restarts.
- A replica may vote for a fetched request before it has verified it. If the signature is invalid, the replica logs the request only
  after a committed log holds it. So a forger cannot have an honest replica charged for its forgeries.
- A restarted replica verifies its unsequenced requests before it logs them again.
- A replica accepts one attestation from each peer for each executed request, plus a burst of 131,072.

Most signatures of registered accounts are [verified after intake](../docs/threat-model.md#deferred-verification).
The others are verified in batches across all groups, and a failed batch is bisected, so no valid request
of another connection is lost. A connection's first 256 signatures go into small batches, apart from
established connections. After one invalid signature it gets batches of its own, and after
`max_invalid_signatures` (8) it is closed. An invalid login closes it at once.
