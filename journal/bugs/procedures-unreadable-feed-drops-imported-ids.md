# Imported IDs were dropped under a revoked key

Found by a model-run test of the upgrade procedure. The gateway logged that it had published all IDs, and a second gateway then repeated a withdrawal.

**Cause.** A feed that the key may not read has index 0, so the IDs seemed never to have executed.

**Fix.** The import records the shards that the old store had followed. Publication waits until each of them is readable.

**Test.** `upgrade.test.js`.
