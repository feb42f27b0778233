# A replace of a filled order blamed its quantity

Found by a model-run test of FIX. The reject had reason 99 and named a quantity of 0.

**Cause.** The target's open quantity of 0 failed the conversion to lots.

**Fix.** The replace goes to the shard, which rejects it as too late.

**Test.** `absent_orders.test.js`.
