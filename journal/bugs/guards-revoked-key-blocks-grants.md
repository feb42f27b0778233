# A revoked key blocked the entries of its account's other grants

**Found** by a model-run test of admission, after [the fix](guards-stranger-blocks-entries.md) that caused it. A revoked key replayed its old entry proof, and a current grant's first funded order in another group failed.

**Cause.** An account's grants share one bucket for entries, and a group that the account has not entered cannot know of a revocation.

**Fix.** Each key also has a bucket with the same burst and 1/128 of the rate. A key needs only one entry for each shard, ever. All 64 keys of an account together then sustain about half of the shared rate.

| option | result |
| --- | --- |
| Only a bucket for each key | An account can create any number of keys, and each entry costs the frontend three signature checks. |
| Prefer the newest proof | A key can collect thousands of ever newer proofs before its revocation. |

**Cost.** A revoked key can still empty the shared bucket once, which delays another entry by up to 0.7 s. Each further revoked key can extend that by 50 s, once in 80 minutes. A key that has sent 120 entries to one frontend gets one more every 40 s.

**Test.** `replays_of_one_grant_do_not_block_the_entry_of_another`.
