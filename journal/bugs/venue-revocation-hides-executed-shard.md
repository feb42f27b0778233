# A revocation reported success although the halt had executed in one shard

**Found** by a model-run test of the venue's controls.

**Cause.** The exit code was that of the first failure, and a successful revocation is a rejection.

**Fix.** An ID conflict in any shard takes precedence over a rejection.

**Cost.** None.

**Test.** `revocation_reports_an_execution_in_any_shard`.
