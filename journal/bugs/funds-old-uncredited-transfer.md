# An old uncredited transfer is missing from the totals

**Open.** A shard lists an account's last 128 debits, and cannot know which of them are credited. The SDK completes those beyond the 64th, so it takes a destination that stays down meanwhile, or raw events. The funds are not lost.

These designs were rejected by reasoning, and none was built:

| option | result |
| --- | --- |
| Drop the oldest debit of the destination that has the most | With 63 busy destinations, each keeps only two, so a debit in flight would vanish. |
| Refuse a debit that would drop an unconfirmed one | One destination that is down would stop the funding of all others. Confirmations would also need a new event. |
| Both shards keep sums by account, peer and asset | Exact for a new venue. After an upgrade, the two shards start their sums at different transfers, and a proof does not show its rules version, so the difference could be wrong forever. |
| The client searches the account's feed | Its cost grows with the whole history, unless a new read shows that the destination has no uncredited index at all. Any other account's abandoned transfer defeats that. |

The sums are the most promising, with a mark in the debit's outcome that tells the destination to count it.

**Test.** `test_known_issue_old_uncredited_transfer_is_missing_from_the_totals`.
