# A few mass cancels left FIX orders Pending

Found by a model-run test of FIX. With 400 pairs, 60 mass cancels and then 40 orders at a rate limit of 10/s left 30 orders without a final report.

**Cause.** A refused mass cancel has a waiting refusal for each pair, so 41 of them reached [the limit of 16,384](fix-flood-stays-pending.md).

**Fix.** A part above the rate limit waits only behind fewer than 1,024 FIX refusals.

**Cost.** Beyond that, the mass cancel gets its BusinessMessageReject at once, without waiting for another gateway's attempt.

**Test.** "mass cancels above the rate limit leave no FIX order pending" in `fix_rate_limit.test.js`.
