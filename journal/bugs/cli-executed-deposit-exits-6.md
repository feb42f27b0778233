# `qcx submit` said that an executed deposit had not executed

**Found** by a model-run test of the venue's controls. The file was submitted again during an outage. Custodians who proposed it anew would have credited it twice.

**Cause.** Exit code 6 became 4 only for commands with `--id`, and a proposal has its ID in the file.

**Fix.** `qcx submit` applies the same rule. A registration that is not sent because of another owner now exits with 1, because 3 means that the ID is used.

**Cost.** A first submission during an outage is unknown too.

**Test.** `executed_proposal_is_not_denied_during_an_outage`.
