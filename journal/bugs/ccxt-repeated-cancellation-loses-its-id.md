# CCXT repeated a mass cancellation without its ID

**Found** by a model-run test of the connectors. At a gateway without the pruned history, a repeated `cancel_all_orders` cancelled a later order.

**Cause.** After `pruned`, the class sent every cancellation again without its ID.

**Fix.** It does so only for an ID that it generated. The caller's own ID raises the error.

**Cost.** Such a caller must use another gateway, or omit the ID.

**Test.** `test_cancellations_omit_their_id_if_history_is_pruned`.
