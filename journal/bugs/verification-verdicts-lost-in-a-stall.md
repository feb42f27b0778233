# A stall discards the verdicts of its backlog

**Found** by a model reading the verdict table. It was not observed on running nodes.

**Cause.** The table removed every entry after 1 to 2 s of local time, to free attestations that arrive after their block. After a longer stall or backlog, all four replicas had to verify the waiting requests again, when CPU time was shortest.

**Fix.** A sweep also waits until the executed blocks are a second past the previous one, for at most 10 s.

**Cost.** A useless entry stays for up to 20 s if no block executes, or if the local clock is far ahead of consensus time. A peer's quota of attestations still bounds their rate.

**Test.** `verdicts_outlast_a_stall`.
