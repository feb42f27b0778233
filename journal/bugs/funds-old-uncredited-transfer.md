# An old uncredited transfer is missing from the totals

**Found** by a model-run test of totals. **Fixed under rules version 6.** Before it, a shard lists an account's last 128 debits, and cannot know which of them are credited. The SDK completes those beyond the 64th, so it takes a destination that stays down meanwhile, or raw events. The funds are not lost.

These designs were first rejected by reasoning:

| option | result |
| --- | --- |
| Drop the oldest debit of the destination that has the most | With 63 busy destinations, each keeps only two, so a debit in flight would vanish. |
| Refuse a debit that would drop an unconfirmed one | One destination that is down would stop the funding of all others. Confirmations would also need a new event. |
| Both shards keep sums by account, peer and asset | Exact for a new venue. After an upgrade, the two shards start their sums at different transfers, and a proof does not show its rules version, so the difference could be wrong forever. |
| The client searches the account's feed | Its cost grows with the whole history, unless a new read shows that the destination has no uncredited index at all. Any other account's abandoned transfer defeats that. |

**Fix.** The second design. Its objection does not hold with a large limit, because the SDK reads a destination before each debit, and so sends none to one that is down.
A source keeps each debit until it is refunded, or until the account sends `settle_debits` after reading the credit. The latest 128 always stay, for the guards. The list is the existing one, so neither the snapshot nor the read changed.
At 4,096 debits the shard skips the next one. A rejection would use its number, and a funding client of 0.4.0 would take it for a source without funds.

| option | result |
| --- | --- |
| Drop the oldest debit at the limit | Clients of 0.4.0 would never be refused, but the total could again be wrong without any sign. |
| No limit | One account could grow the shard's memory, and each of its reads, without a bound. |
| Settle by a proof of the credit | Three signature checks for each transfer. A false claim only hides a debit from the account's own totals, and needs a key that may transfer. |

**A second cause** appeared in the review of the first. If a destination is read, and the source then drops a debit that was credited in between, neither read has the amount. It takes 128 debits of one source between the two reads, spread over several destinations.
The earlier model missed it, because all its shards debited. The reader now also counts the credits that follow its read of a destination, if the source's read has the debit's sequence number but does not list it.

**A model-run review found two gaps.** The IDs of several sources' full lists exceeded a client frame, so a read now names at most 4,096 (`flags_of_many_sources_are_read_within_the_frame_limit`).
And a disaster recovery can lose a credit whose debit is settled, which stays open: the source would have to keep every debit since the destination's oldest backup, which it cannot know. The debit's receipt still credits it.

**Cost.** One more event for every 64 transfers. A client that never settles, such as that of 0.4.0, can make about 4,000 transfers from a shard after the activation. A list has up to 200 KB, and a read of it costs up to ten times its estimate.
Totals read each shard once more if any lists 64 debits. A debit that was dropped before the activation stays unlisted.

**Tests.** `shard_lists_each_debit_until_it_is_settled_and_skips_one_beyond_the_limit`, `transfer_settles_the_credited_debits_and_the_totals_count_every_other`,
`total_is_constant_if_a_source_stops_listing_debits_between_two_reads` and `test_old_uncredited_transfer_counts_in_the_totals`.
