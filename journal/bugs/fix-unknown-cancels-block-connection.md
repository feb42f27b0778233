# Cancellations of unknown orders blocked their FIX connection

Found by a model-run test of FIX. After 3,000 such requests per second for 20 s, a valid cancellation took up to 79 s.

**Cause.** Each refusal waits for its record in the venue. The limit of 16,384 waiting refusals applied only above the rate limit, so these reached the 32,768 unanswered requests at which a connection is not read.

**Fix.** The limit also applies to requests with an unknown target.

At 3,000 per second, the cancellation then took at most 1.9 s in three runs. The delay at 6,000 per second had [other causes](fix-answers-fall-behind-flood.md).

**Cost.** Such a request beyond the limit gets no final report, [like one above the rate limit](fix-flood-stays-pending.md).

**Test.** "a FIX connection is read while its cancellations of unknown orders wait for records" in `rate_limit.test.js`.
