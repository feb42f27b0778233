# A revoked key made orders look absent

Found by a model-run test of the gateway. With an empty cache, lists were empty, an open order was 404 and its repetition 403.

**Cause.** The venue answers an unauthorized key as it answers for an unregistered account.

**Fix.** The new read `registrations` tells the two apart. Anyone can now learn whether an account number is registered in a shard, and a key that is
limited to some of the account's shards gets 403 for reads that cover the others. A first attempt inferred registrations from claims and from a suffix of tags. A
model-run test broke it with a shard that had neither.

**Test.** `absent_orders.test.js`.
