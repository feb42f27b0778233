# A trading key could block its own revocation

**Found** by a model-run test of admission. After 123,000 rejected scans, or five mixed requests on a full disk, `api-key revoke` was refused until its timeout.

**Cause.** The owner key shared all of the account's buckets with its API keys.

**Fix.** If those buckets refuse a request that has only revocations and entries, it is charged to a bucket of its signing key, because a frontend does not
know which key is the owner's. That bucket first covered entries under all rules, which the test of the results' cost caught: before version 6, only the
account's limit bounds their size.

**Cost.** Each key has an allowance beyond its account's, also on a full disk. Under rules version 5, the key is revoked in each shard, but the command can
report pending entries until the account's bucket has refilled. Load shedding still counts per account.

**Test.** `exhausted_account_limits_leave_each_key_its_own_limit_for_revocations`.
