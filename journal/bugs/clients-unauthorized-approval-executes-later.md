# An event that was reported as unauthorized executes later

**Found by** a review of the lookups, and shown by a model-run test of the clients. A deposit approved by new custodians was
denied before their appointment, and executed after it.

**Cause.** The SDK took a denial as final unless a subset of the approvals might suffice. But the authority can change, and
approvals can be added.

**Fix.** While a correctly signed approval has not expired, the result is `InsufficientApprovals`, whose outcome counts as
unknown. It replaces the search for a subset. Waiting for the expiry would hide a simple mistake for days.

**Cost.** Too few approvals give exit code 4 instead of 1.

**Test.** `approval_of_a_future_authority_is_denied_only_after_its_expiry` in `qcx-client/tests/scripted/submissions.rs`.
