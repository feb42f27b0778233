# A key without the read scope debits without checking the destination

**Found by** model-run tests of the clients and of the venue. A transfer to a shard without the account left 400 of 1,000 USD in neither shard.

**Cause.** After a failed check, the SDK continued if an earlier call might have debited. It counted "this key may not read
the outcome" as such a debit, but that is also the answer for an unused number.

**Fix.** The transfer looks up its number first. Only a certified debit replaces the check.

**Cost.** A key that transfers needs `read` besides `withdraw` in the destination. A new transfer takes one more read.

**Test.** `key_that_cannot_check_the_destination_debits_nothing` in `qcx/tests/sdk/venue.rs`.
