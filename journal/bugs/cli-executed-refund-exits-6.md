# `qcx refund-transfer` said that an executed refund had not executed

**Found** by a model-run test of transfers. The command was repeated while two nodes of the source were paused, and exited with 6.

**Cause.** Exit code 6 became 4 only for commands with `--id` and for `qcx submit`, and this command's ID is positional.

**Fix.** It applies the same rule, except with `--save-return`, which only reads.

**Cost.** A first refund during an outage is unknown too.

**Test.** `unavailable_shard_does_not_deny_an_executed_refund`.
