# A peer's largest frame delayed a stage (K19)

**Found** by a review of the message costs.

**Cause.** A frame above 4 MiB is decoded on the bulk thread, which no receipt waits for. The receiving stage freed the message on its own thread.

We timed single runs on a loaded machine, in the optimized test profile:

| message | decoded MiB | decoding, ms | ordering stage, ms |
| --- | --- | --- | --- |
| 1,000,000 requests | 143 | 516 | 41 |
| a chain of 200,000 blocks | 140 | 105 | 29 |
| a block of 400,000 segments | 146 | 44 | 16 |

The time grew about linearly, which suggests 75 ms at the limit of 256 MiB. The quota lets one such message per peer and group wait at a time. We did not time a continuous flood.

**Fix.** The limit cannot fall, because an honest block of 500,000 requests needs it. So the bulk thread checks each message of over 4 MiB against the stateless limits of ordering, and against a limit of 131,072 items, and frees
one that fails. That covers the three messages above. The requests of a chain reply have no such limit, so the bulk thread keeps a reference to each block, and frees it after the stage.

**Cost.** A large message is validated twice, and its blocks live until the bulk thread next wakes. A peer is no longer ignored for 1 s after a large malformed message.

**Test.** `unrequested_large_message_is_freed_on_the_bulk_thread`. No test observes which thread frees a chain reply.
