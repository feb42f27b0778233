# A repeated transfer is denied after its key loses the `read` scope in both shards

**Found** by a model-run test of the Python client. The transfer had executed, and its repetition raised `UnauthorizedError` instead of `UnknownOutcomeError`.

**Cause.** `transfer_escrow` returns the error of `check_destination`, although the key cannot read whether the source has a debit.

**Open.** No fix has been attempted. The result should be `OutcomeInaccessible`, which would also apply to a first attempt with such a key.

**Test.** `known_issue_repeated_transfer_without_read_scopes_is_denied`.
