# `qcx load` funded another owner's account

Found by a model-run test of the venue's controls. The command failed, but the customer with that account number had the
workload's deposit.

**Cause.** A registration and its deposits were one request, whose events execute independently.

**Fix.** Each thread sends its deposits after all its registrations have succeeded.

**Cost.** One more request per account and shard, before the timed phase.

**Test.** `account_of_another_owner_is_not_funded` in the CLI tests.
