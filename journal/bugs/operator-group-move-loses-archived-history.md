# A moved group trusted markers of another archive

Found by a model-run test of the operator's tools. All four moves became ready, and the archived batches were gone with the old
machines.

**Cause.** The markers were never compared with the archive.

**Fix.** The archive thread compares them at each start and every hour. Missing segments become gaps and are backfilled, and
`/ready` waits for the first comparison.

**Cost.** A node that starts while its archive is unreachable trades, but is not ready.

**Test.** `qcx`, `cli`: `node_is_ready_only_with_the_batches_that_its_archive_has_lost`.
