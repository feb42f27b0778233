# One participant could block a recovery plan

Found by a model-run review. With one invalid signature beside three valid ones, `apply` failed. The others also signed a rotation to a
reused key, which can never be certified.

**Cause.** Signatures and keys were checked only in the finished certificate, which one invalid share invalidates.

**Fix.** Loading a plan drops invalid approvals, and refuses invalid new keys before anybody signs them.

**Cost.** None.

**Test.** `invalid_signatures_of_one_participant_do_not_block_a_plan`, `plan_with_a_reused_key_gets_no_approval`.
