Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# An account's delayed batches starve its refusal records (open)

**Found** by a model-run test of [the fix that pauses those records](fix-rejection-records-starve-cancellations.md), which caused it. On full disks, an account sent 20 REST orders per second for 25 s.
In three runs, 331 of 466, 86 of 474 and 391 of 501 got `unknown`, which none had before. At a one-way delay of 250 ms and without a fault, `unknown_order` took 6.8 s instead of 1.6 s in one run.
No answer was false.

**Cause.** A shard gets no record while any of the account's batches there is older than 250 ms. REST alone has four queues, whose refused batches overlap and last 3 s each.
Only 32 records leave whenever all batches are younger. The others expire unsent and are queued again.

**Not fixed.** No attempt was made, because too little time remained to test one. The pause stays, because valid cancellations expired without it, which is worse.

**Test.** "known issue: a series of orders on full disks has no unknown outcome" in `full_disks.test.js`.
