# A revoked key made orders look absent

Found by a model-run test of the gateway. With an empty cache, lists were empty, an open order was 404 and its repetition 403.

**Cause.** The venue answers an unauthorized key as it answers for an unregistered account.

**Fix.** A shard counts as unused only if the key can read the [home shard](k1-id-executes-in-two-shards.md), and no claim there names it. An account that is registered nowhere now gets 403 for reads and `unknown` for orders. A shard that the account has used only without a gateway still looks unregistered to a key that may not read it; the venue has no query for that.

**Test.** `refusals.test.js`.
