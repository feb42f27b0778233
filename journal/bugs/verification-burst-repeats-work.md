# A burst makes all replicas verify every request (K29)

**Found** by the benchmark on a processor without AVX-512: `retail` had up to 23% of its events refused, and `crash` about 1%. A model-run profile counted up to 5.4 verifications per request.

**Cause.** A block waited at most 20 ms after its commit for attestations. In a backlog, every replica then verified it urgently, which delayed the next attestations. The queued jobs for the same requests ran too.

**Fix.** The wait starts when the replica has finished its own share, all four have equal shares, late verdicts are attested, and a job whose requests have executed is cancelled. See [the design](../two-verifications-per-request.md).

**Cost.** A withholding operator delays a block by up to 50 ms instead of 20. A group with nodes of 0.4.0 gains nothing until they are upgraded.

**Test.** `verification_counts` in the replica's `stages` tests requires exactly two verifications per request with a backlog, and with a dead, a withholding and a slow operator.
They use new inputs, so they do not compile without the fix. `slower_processor_waits_longer_before_it_repeats_a_peers_verification` now uses only requests of the peers' share, because a replica verifies its own at once.
