# Orders of a FIX flood stayed Pending

Found by a model-run test of FIX. Of 34,000 orders above the rate limit, 16,385 got a final report.

**Cause.** The gateway kept at most 16,384 waiting refusals, so that it would go on reading the connection's cancellations. It reported the others as Pending and forgot them.

**Fix.** That limit is removed. The connection already stops being read at 32,768 unanswered requests, which bounds the memory. FIX refusals no longer count towards the account's
100,000 pending requests, because four floods would then refuse its other clients' cancellations. Refusals beyond 16,384 are recorded at once instead of at their deadline, so that the connection keeps moving.
The parts of a mass cancel keep a limit, because one request has a part for each pair.

**Cost.** A cancellation behind more than 32,768 unanswered requests waits until the excess is recorded. With bounded memory, the gateway must either stop reading or drop answers. REST and WebSocket still cancel.

**Test.** "every FIX order of a flood gets a final report" in `fix_rate_limit.test.js`.
