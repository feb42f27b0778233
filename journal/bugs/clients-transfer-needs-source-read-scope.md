# A key with the documented scopes could not complete its transfer

**Found** by a model-run test of the clients. The destination stalled after the debit, and every repetition was unknown.

**Cause.** The credit needs the debit's receipt, which a key without `read` in the source cannot fetch again.

**Fix.** The SDK and `qcx transfer` refuse such a key before the debit. Keeping the receipt in memory would not survive a crash. The refusal is a "maybe": it was first a definite error, which
a model-run test showed to be wrong for a repetition by a key that had lost the scope.

**Cost.** A key that transfers needs `read` in the source too.

**Test.** `key_that_cannot_read_the_source_debits_nothing`.
