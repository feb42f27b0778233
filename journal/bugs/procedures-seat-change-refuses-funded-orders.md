# A funded order was denied while a seat change had reached only some groups

**Found** by a model-run test of key rotation. The first use of a shard got a false 403, and a credit got `future_transfer_epoch`.

**Cause.** A group cannot verify a proof of an epoch that it has not reached, and the SDK took that for a final answer.

**Fix.** An entry waits for the destination's epoch, and then fails with `PendingCommitteeChange`. A credit is retried every 250 ms until the timeout. The order still fails if the change takes longer to reach that group, because no client can deliver it.

**Cost.** After the first committee change, an entry makes one more read.

**Rejected for the rest,** by reasoning:

| option | result |
| --- | --- |
| The destination accepts two signatures of unchanged seats | A forged proof would need two keys instead of three, exactly while one is being replaced. |
| The proof carries the committee change | A group would have two sources of its committee, and could credit on a chain that its own log never adopts. |
| Wait before the debit | The order fails at the same timeout. |

**Test.** `known_issue_entry_fails_until_its_group_has_the_seat_change`.
