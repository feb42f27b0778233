# Settlement delays funded orders, and comes too late for a burst (open)

**Found** by a model-run test of the fix that keeps uncredited debits listed. Both are regressions of it. It stays, because the old bug was a wrong total, and these give no wrong answer.

| trigger | result | before that fix |
| --- | --- | --- |
| 4,000 transfers in one burst, after which their destination stops | Each funded order from their source to a healthy shard takes 3.7 s, in 8 of 8. | 1.07 s |
| 6,000 transfers of one Python client at once | 1,604 and 161 were skipped as `too_many_unsettled_debits`. A repetition completes them. | all complete |

**Cause.** `maintain_debit_list` runs only before a debit. Every call of a burst reads the list while it is short, so nothing settles during the burst or after it.
From 2,048 old debits on, `settle_debits` waits a third of the timeout for each destination, although the debit does not depend on it yet.

**Not built.** Settle with the short timeout before a debit. Wait for the destinations only after a skip, and then send the debit again. Plain transfers, funding moves and the gateway's debits each need that retry.

The same test saw each call submit the credits of all uncreditable debits again: 3,000 of them and 12 calls left 94,000 events in the destination.
