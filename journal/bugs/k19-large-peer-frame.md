# A peer's largest frame delays a stage (K19, open)

**Found** by a review of the message costs.

**Cause.** A frame above 4 MiB is decoded on the bulk thread, which no receipt waits for. The receiving stage frees the message on its own thread.

We timed single runs on a loaded machine, in the optimized test profile:

| message | decoded MiB | decoding, ms | ordering stage, ms |
| --- | --- | --- | --- |
| 1,000,000 requests | 143 | 516 | 41 |
| a chain of 200,000 blocks | 140 | 105 | 29 |
| a block of 400,000 segments | 146 | 44 | 16 |

The time grew about linearly, which suggests 75 ms at the limit of 256 MiB. The quota lets one such message per peer and group wait at a time. We did not time a continuous flood.

**Not fixed.** The limit cannot fall, because an honest block of 500,000 requests needs it. Dropping unrequested messages on the bulk thread would help, but a peer that is asked for the chain could still send one.

**Test.** `known_issue_unrequested_large_message_is_freed_on_the_bulk_thread`.
