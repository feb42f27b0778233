# A fill's certified time is after its order's expiry

**Found** by a model-run test of the engine, and again in a model-run record of the clients, where the difference was 109 ms. **It is open, and has no test.**

**Cause.** Matching uses the block's time, at which the order was live. The results of a batch with much work [appear in a later header](../../docs/execution.md), up to 1 s after their block, and a receipt has only that header's time.

**No fix was attempted.** A receipt would have to certify the block's time too, which changes its format.
