Superseded by [name shards](../pair-name-shards.md).

# Python accepted a name that two shards list in different cases

**Found** by a model-run review, and reproduced with scripted answers. With `NEW-USD` in one shard and `new-usd` in another, the Rust SDK refuses both and Python accepted both.
A later listing of a genesis name in another case and shard was that other shard for Python, and the genesis shard for `qcx`, so a call that was repeated with the other client could execute twice.

**Cause.** Python compared names exactly when it looked for a second listing.

**Fix.** That comparison ignores the case. A call must still spell the name exactly.

**Cost.** None.

**Tests.** `test_name_in_two_shards_is_refused` and `test_genesis_name_in_another_case_does_not_select_another_shard`.
