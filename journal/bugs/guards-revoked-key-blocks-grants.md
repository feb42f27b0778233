# A revoked key blocked the entries of its account's other grants

**Found** by a model-run test of admission, after [the fix](guards-stranger-blocks-entries.md) that caused it. A revoked key replayed its old entry proof, and a current grant's first funded order in another group failed.

**Cause.** An account's grants share one bucket for entries, and a group that the account has not entered cannot know of a revocation.

**Fix.** Each key also has a bucket with the same burst and 1/128 of the rate. A key needs only one entry for each shard, ever. All 64 keys of an account together then sustain about half of the shared rate.
A key is admitted only while the shared bucket keeps a reserve for the other keys. It grows with what the key has used: by a whole entry for each of its first four, and then slowly to 1/16 of the burst.

| option | result |
| --- | --- |
| Only a bucket for each key | An account can create any number of keys, and each entry costs the frontend three signature checks. |
| Refuse a key whose bucket is empty | The first fix. A model-run review found that a new key with 64 entries, signed again twice in a stall, then waited 40 s for each remaining one. |
| A reserve only once the key's bucket is empty | The second fix. Each further revoked key had a full bucket, and kept the shared one empty for 50 s. |
| A bucket for each key and shard | A stall repeats the entries of all shards of its group. |
| Prefer the newest proof | A key can collect thousands of ever newer proofs before its revocation. |

**Cost.** A revoked key ranks with an unused one for a single entry, which is 0.4 s of the shared rate. A key that has reached its reserve continues at the shared rate of 2.4 entries/s.

**Tests.** `replays_of_one_grant_do_not_block_the_entry_of_another`, `replays_of_successive_grants_do_not_block_the_entry_of_another` and `key_whose_entries_were_signed_again_continues_at_the_rate_of_its_account`.
