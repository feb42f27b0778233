# After many refunds and a prune, no recovery could be approved

**Found** by a model-run test of the storage tools. With 64 shards, 1,100 refunds in one shard and a prune, every `approve` failed with "history lacks the batch", although all four backups were complete. A second test, with one backup of the debiting group, got the same error, which named the wrong group.

**Cause.** A debit report had at most 65,536 ranges, divided among the shards, and each refund is a range of its own. The credits of the omitted ones were sought in history, where a pruned batch was a plain read error.

**Fix.** A report has every debit of its state. The search remains for debits that only one operator reports. When it reaches a gap, the refusal names the debiting group, which needs a second copy.

**Cost.** A plan grows by about 200 bytes for each refund, which the state holds too. Its file may now have 16 GiB.

**Tests.** `report_has_every_refund_of_a_shard`, and the last part of the test of forged debit reports in `recovery_plans.rs`.
