# An executed proposal from an outage lacked approvals after the custodians changed

**Found** by a model-run test of the venue's controls. Submitting an executed deposit again exited with 1 instead of returning its outcome.

**Cause.** Such a file does not name its approvers, so `qcx submit` counted the approvals of the current ones, before any lookup.

**Fix.** If that count is too low, the command looks up the file's IDs. If one is used, the shards decide. A key that is not a current approver cannot do the lookup, so it gets exit code 4.

**Cost.** Up to one sequential read per event, only for such a file with too few approvals.

**Test.** `executed_offline_proposal_returns_its_outcome_after_the_custodians_change`.
