# An open order was reported as Canceled after its replace timed out

Found by a model-run test of the FIX interface. A replace executed during a long pause of the gateway. After the next
Logon, Replaced was followed by a Canceled status with the new ClOrdID.

**Cause.** The answer to the timeout was built late, from the state of the order that had been replaced by then.

**Fix.** If the replace has produced an order when its answer is built, the answer is that order's status.

**Test.** "a replace that executes after its timeout leaves an open order" in `fix_status.test.js`.
