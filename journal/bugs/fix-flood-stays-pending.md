# Orders of a FIX flood stay Pending

Found by a model-run test of FIX. Of 34,000 orders above the rate limit, 16,385 got a final report.

**Cause.** The gateway keeps at most 16,384 waiting refusals, so that it goes on reading the connection's cancellations. It reports the others as Pending and forgets them.

**Attempt, undone.** The limit was removed, which left the connection's own: it is not read at 32,768 unanswered requests. All 34,000 orders then got a final report.
But a cancellation waits behind the whole excess. In a model-run test, a [backlog of the same records](fix-rejected-order-executes-on-repeat.md) from 6,000 orders per second for 20 s held one for 75 s, which is worse than a missing report.

**Still open.** More records in flight [made cancellations expire](gateway-repeat-crosses-refusal.md) at the venue's rate limit. A final report without a record could deny an attempt that another gateway executes.
A client that sends faster than refusals are recorded must therefore either wait or lose answers, or the gateway's memory must grow without a bound. A higher limit only lengthens the flood that it takes.

**Cost.** None.

**Test.** "known issue: every FIX order of a flood gets a final report" in `fix_rate_limit.test.js`.
