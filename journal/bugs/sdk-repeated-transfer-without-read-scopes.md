# A repeated transfer was denied after its key lost the `read` scope in both shards

**Found** by a model-run test of the Python client. The transfer had executed, and its repetition raised `UnauthorizedError` instead of `UnknownOutcomeError`.

**Cause.** `transfer_escrow` returned the error of `check_destination`, although the key could not read whether the source has a debit.

**Fix.** It returns `OutcomeInaccessible` without checking the destination.

**Cost.** A first attempt with such a key is unknown too, unless the client has just allocated its number. A model-run test found that exception missing.

**Tests.** `repeated_transfer_without_read_scopes_is_not_denied` and `first_transfer_with_an_allocated_number_and_a_wrong_key_is_unauthorized`.
