# A waiting credit could survive a recovery without its debit

Found by a model-run review, and shown only on a constructed history.

**Cause.** `approve` looked for credits without a stored outcome in the last second, which is a shard's maximum lag. A request can first wait 2 s for its `after`.

**Fix.** It reads the last 3 s.

**Cost.** Those batches must be intact.

**Test.** `qcx-replica`, `storage`: `credit_without_an_outcome_after_almost_three_seconds_needs_its_debit`.
