# Totals were too low, or their read never ended

**Found** by model-run tests of totals. 21 of 96 totals were too low during 180 concurrent transfers. With transfers in both directions between two groups, 4 of 5 reads timed out. A transfer that stayed uncredited during 128 later ones vanished.

**Cause.** A credited transfer that the last 128 credits did not list was taken for an old one. A source that was older than a credit was read again, which could make another shard older, without a bound. A shard lists only 128 debits.

**Fix.** A credit whose debit follows the read of its source is subtracted. The absence of a credit counts only between two reads whose lists overlap, and otherwise the read starts again. Before a debit, the client completes the uncredited ones among the source's oldest 64. That last bug remains if the destination is down or rejects the credit throughout, or if over 64 debits are concurrent: only the shard could refuse the debit that evicts one.

**Cost.** Three rounds of reads instead of two once a shard has 128 credits. A transfer reads its source's funds, and after 64 debits also its old destinations, for up to 0.5 s if one is stalled.

**Test.** The seeded model of `client/snapshot.rs`, and `interrupted_transfer_is_completed_before_its_source_stops_listing_it`.
