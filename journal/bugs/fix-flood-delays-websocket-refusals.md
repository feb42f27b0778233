# A FIX flood turned the account's other refusals into `unknown`

A lead from a model-run test of the gateway. After 16,000 FIX orders above the rate limit, a WebSocket `unknown_order` came only after 15,668 of their reports.

**Cause.** All records of refusals waited in one queue, and FIX refusals counted towards the limit of 1,024 at which `overloaded` becomes `unknown`.

**Fix.** The two are counted separately, and the records of REST and WebSocket refusals go first. Those calls have one answer and a timeout, whereas a FIX request gets its final report however late it is.

**Cost.** A flood of REST or WebSocket refusals delays the account's FIX refusals, which are Pending meanwhile.

**Test.** "the refusals of a FIX flood delay no WebSocket refusal" in `fix_rate_limit.test.js`.
