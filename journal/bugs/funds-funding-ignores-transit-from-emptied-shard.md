# A funded order did not see a transfer that had emptied its source

**Found** by a model-run test of funded orders. The repetition of an interrupted order got a final `insufficient_escrow`, and its funds stayed in transit. Without a fault, 49 of 250 payable orders were rejected beside transfers of a whole balance.

**Cause.** Funding found a shard's ID of the asset among its balances, and a shard lists no balance of zero.

**Fix.** It also resolves the assets of the listed debits. An order that needs an amount in transit to another shard now waits for that credit, instead of being sent and skipped.

**Test.** `transfer_that_empties_its_source_pays_for_an_order_in_either_shard`.
