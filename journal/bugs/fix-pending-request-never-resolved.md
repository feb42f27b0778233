# A pending FIX request got no final report

Found by a model-run test of FIX. After an outage, an order stayed Pending New although it had expired.

**Cause.** The timeout consumed the request's only reply.

**Fix.** A call keeps a second reply for its final result. A repetition takes that over, because the client could not tell the two results apart. In the first version, a check of client records under faults still found four repetitions that crossed an Expired report on the network and then executed. Refusing those of the next 2 s was not enough, so the refusal is now [recorded in the venue](gateway-repeat-crosses-refusal.md).

**Partly open.** A later model-run test found that orders beyond 1,024 waiting rate-limit refusals stayed Pending. The limit is now 16,384 for FIX. Without any limit, the refusals would fill the connection's 32,768 unanswered requests, and its cancellations would not be read.
The tests are "every FIX order of a burst gets a final report" and the known issue after it, in `refusals.test.js`.

**Cost.** None beyond that record.

**Test.** `fix_expiry.test.js`.
