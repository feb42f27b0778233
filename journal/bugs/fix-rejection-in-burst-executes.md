# A FIX order that was rejected in a burst executed on another gateway

A known issue of [an earlier fix](fix-rejected-order-executes-on-repeat.md). A burst of 2,000 orders was rejected for its price. After a change of the tick size, another gateway executed repetitions of them.

**Cause.** A rejection skipped its record while 256 records waited. Without that exception, a flood had filled the connection and held a cancellation for 75 s.

**Fix.** The exception is removed. A rejection now counts towards the limit of 16,384 waiting refusals, beyond which the answer is Pending, and the
[other causes of that delay](fix-answers-fall-behind-flood.md) are fixed. After 6,000 invalid orders per second for 20 s, a cancellation took 1.5 s on a busy machine.

**Cost.** Rejections come only as fast as they are recorded, with 32 records in flight. Beyond the limit, an invalid order [gets no final report](fix-flood-stays-pending.md) until it is repeated.

**Tests.** "the rejections of a burst hold on every gateway" in `fix_rejections.test.js`, and "a flood of invalid FIX orders delays no cancellation" in `fix_backlog.test.js`.
The first sends 10,000 orders, like the test that they replace, which asserted that records are skipped.
