# A read-only key started a refund

Found by a model-run test of the fixes. The call failed as unauthorized, but the destination had closed the transfer.
This was never released.

**Cause.** The return needs no key in a shard that lacks the account, and the scope was checked only by the second step.

**Fix.** `refund_transfer` first checks the key's `withdraw` scope in the source. A program that holds the debit's
receipt can still send the return itself; the owner then completes the refund, and nothing is lost.

**Test.** `read_only_key_does_not_start_a_refund` in `cli/funds.rs`.
