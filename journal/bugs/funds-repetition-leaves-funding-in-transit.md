# A funded order's repetition left its debit in transit

**Found** by a model-run test of funded orders. A cancellation had released enough escrow before the repetition.

**Cause.** Only a round that lacked funds looked for incoming debits.

**Fix.** While an order with a caller's number is sent, the SDK completes the debits to its shard. Concurrent orders share one search. A source that takes over 0.5 s is left to a later call.

**Cost.** Such an order reads all shards, and its result waits up to 0.5 s for a stalled one. Its execution does not.

**Test.** `repetition_completes_a_move_that_it_does_not_need`.
