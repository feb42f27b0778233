# Accounts raised each other's limits on unverified requests

**Found** by a model-run test. During a backlog, four accounts sent each node 16,384 invalid signatures each, and another account waited 3.8 to 7 s. One account caused 1 s.

**Cause.** [The raised limit](../what-limits-a-cell.md#the-deferral-limit) was half of the other accounts' unverified requests, which included the other senders' invalid ones.

**Fix.** All accounts of a frontend share one raise of 14,336 above their 2,048 each. Four accounts thus get 22,528 instead of 65,536. The test's script was not run again.

**Cost.** If several busy accounts together need more, the frontend verifies the rest. That was not measured.

**Left.** Each further account adds 2,048, as in 0.4.0. [The limits that stop this](byzantine-invalid-signatures-stop-relay.md) give up deferred verification under load.

**Tests.** `accounts_share_one_raise_of_their_limits`. `many_accounts_can_get_seconds_of_invalid_signatures_ordered` is expected to fail.
