# A restart cancelled `qcx recover`

**Found** by a model-run test of the operator's tools. The recovering node was restarted before it had rejoined. It then waited for the lost operator forever, and nothing named the remedy.

**Cause.** The start deleted the authorization, so that it could not weaken a later rejoin.

**Fix.** The replica deletes it when it first votes, which is also when it stops trusting the survivors. Applying a disaster recovery deletes it too. So it still covers one rejoin, however many starts that takes.

**Test.** `recover_outlasts_a_restart_and_ends_with_the_first_vote`.
