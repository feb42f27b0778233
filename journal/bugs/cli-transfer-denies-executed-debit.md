# `qcx transfer --id` denied an executed transfer

**Found** by a model-run test of the command line. The key had lost the read scope in both shards, and the repetition exited with 1.

**Cause.** The command had its own copy of the SDK's checks before a debit, and took an outcome that it could not read for an unused ID.

**Fix.** Both call `Account::prepare_transfer`. An unreadable outcome gives exit code 4.

**Cost.** One more read for a transfer without `--id`.

**Test.** `executed_transfer_is_not_denied_after_the_key_loses_the_read_scope`.
