# One account's small requests, split over the nodes, stall a group (open)

**Found** by a model-run test. One account sent each node other valid requests of 500 bytes, at 4 MB/s on links of 100 Mbit/s. Another account waited 15 to 19 s, and 1.5 to 5 s at 35 MB/s on 1 Gbit/s.

**Cause.** [An account's limit in the pool](core-large-requests-stall-group.md) counts only a request's bytes beyond 512. Each node must fetch three times what it has admitted before a later order executes.

**Not fixed.** [The time limit](../time-limit-of-a-backlog.md#the-second-design) should now stop such a sender at 20,000 to 40,000 events per node, which was not measured, and is still seconds on such a link.

| option | assessment |
| --- | --- |
| Count all bytes | Not built. The busiest honest account has up to 3 MB in the pool, and more in a burst, against limits of 4 MiB and 256 KiB. |
| Limit a sender's requests that no peer has logged | Not built. It would cover every size, and the flood that [gets a leader skipped](k19-honest-leader-skipped.md), but ordering must then match each peer's entries with their senders. |

**Test.** `small_requests_of_one_account_pass_its_limit_in_bytes` is expected to fail.
