# An account stalled for seconds, or delayed the others

**Found** by model-run tests of the gateway and checks of clients' records. None of the first four needs a fault.

| symptom | cause | fix |
| --- | --- | --- |
| After a skipped event and a missed deadline, the account's orders took 3 s. | The gateway abandoned the successors only if the first event had expired. | It always abandons them. Each names its predecessor, so none can execute. |
| One missed deadline before 1,000 orders blocked all accounts' reads for 3 s. | Each abandoned event started an expiry check, which held one of 128 slots. | An abandoned event gets no check. |
| One account's 8,000 reads delayed another's by 5 s, and failed the health probe. | All reads of a group shared one queue. | Accounts, probes and other reads take turns. |
| 20,000 funded orders took up to 37 s. | Each step built a set of all waiting IDs, to find a cancellation. | A queue knows when it has no call with a target. |
| After a partition, an order waited 2 s for a read. | A new session got the submissions again, but no read or lookup. | It gets those too. |
| An account waited 10 s for an update that its connections had missed. | Only a third session, or the periodic poll, searched history. | The gateway searches once a read or receipt has shown the update for 300 ms. Searching at every new session would let one node's reconnections cause a lookup for each feed. |
| 8,192 calls for a stalled shard stopped a WebSocket, and a healthy shard's dead-man switch fired. | Only FIX left those calls out of its limit. | Both share that count. |

**Cost.** `ClientCore::expire_submissions` now ends a sent event as unknown.

**Tests.** `expired_submissions_are_not_retried_and_unblock_their_successor`, `backlog_of_one_account_delays_no_other_read`, `new_sessions_get_the_reads_that_were_lost`, and
"a WebSocket's calls for a stalled shard delay no cancellation in another". The first, fourth and sixth rows have no test in the repository.
