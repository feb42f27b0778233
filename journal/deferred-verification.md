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
