# One replace kept all cancellations behind a funded order

**Found** by a check of clients' records: 3.7 s instead of 0.35 s.

**Cause.** The search for a cancellation that may pass ended at any replace or reduction, which can name the same order in another way.

**Fix.** It resolves both targets, and passes up to 256 changes of other orders.

**Cost.** A lookup for each of those in each step, while a funded order and a cancellation wait.

**Test.** "a cancellation passes a funded order and the replace of another order".
