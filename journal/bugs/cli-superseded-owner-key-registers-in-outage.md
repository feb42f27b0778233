# A superseded owner key registered its account during an outage

Found by a model-run test of the fixes. The shard that would have rejected the proposal was down, and another shard gave
the account to the old key.

**Cause.** Shards without the account were held back only after a `superseded` answer. No answer counted as consent.

**Fix.** They are also held back while any shard's answer is missing. Shards that have the account still replace its key
at once.

**Cost.** While a shard is down, the new key is not registered in shards that lack the account.

**Test.** `owner_key_registers_no_account_while_another_shard_is_unavailable` in `cli/approvals.rs`.
