# Imported IDs were dropped under a revoked key

Found by a model-run test of the upgrade procedure. The gateway logged that it had published all IDs, and a second gateway then repeated a withdrawal.

**Cause.** A feed that the key may not read has index 0, so the IDs seemed never to have executed.

**Fix.** Publication waits until every shard that has [registered](gateway-revoked-key-denies-orders.md) the account is readable.

**Cost.** The upgrade does not complete until the key can read all of those shards.

**Test.** `upgrade.test.js`.
