# A timed-out cancellation looked executed

Found by the conformance suite. For a filled order, the answer had ExecType I, like that of a repetition that has executed.

**Cause.** To keep the closed order's OrdStatus, the gateway also dropped the pending ExecType.

**Fix.** The ExecType is Pending Cancel or Pending Replace, and the OrdStatus stays. The suite is unchanged.

**Test.** `refusals.test.js`.
