# A stranger's large requests used the limit of the account that they named

**Found** by reading the code of [that limit](../limits-in-bytes.md#large-requests). During a stall, a key without an account could get any account's requests of over 512 bytes refused.

**Cause.** Ordering charged `request.account`. Only the frontend knew whether the key belongs to it.

**Fix.** An admitted request carries the kind of its sender. An account's own keys, and the holders of its approvals or entry proofs, have separate limits. All anonymous senders share one, so naming many accounts no longer multiplies it.

**Cost.** A stranger can get the large requests of other anonymous senders refused, as `anonymous_limit` already allows.

**Tests.** `large_requests_of_other_senders_do_not_count_against_the_account_that_they_name` and `ordering_learns_whether_a_key_of_the_named_account_has_sent_a_request`.
