# CCXT's edit_order could not use the balance that it reported

Found by a model-run test of the connectors. Raising a bid by one tick gave `InsufficientFunds`, with 99,000 USD free in another shard.

**Cause.** A funded order moves exactly its own cost, and the gateway's replace has no `auto_fund`.

**Fix.** `edit_order` computes what the new order needs beyond its target, and transfers the shortfall before the replace.

**Options.** Funding only after a rejection would save the reads, but the rejection uses the `clientOrderId`. `auto_fund` on the gateway's
replace would serve every interface, keep the reservation rule in one place and guard against other spenders. It was not built, because the
SDK funds only new orders; it should replace `_funding.py`.

**Cost.** Up to three more reads for an edit. The transfer needs shard 0, can move up to one fee too much, and stays in transit if all three
of CCXT's attempts end without an outcome. Another order can spend the funds first, and the edit then raises `InsufficientFunds`.

**Test.** `test_edit_moves_only_the_funds_that_it_lacks`.
