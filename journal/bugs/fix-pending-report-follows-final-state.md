# A Pending New report followed the order's fills

Found by a model-run test of FIX. A client left gateway A without an answer and learned the order's state from B. At its next Logon, A sent
Pending New with a new ExecID, so that report was the last one that the client did not drop.

**Cause.** The first waiting reply was built when the request timed out, and not when it was sent. Pending reports were also repeated after a Logon.

**Fix.** The reply is built again when a connection starts, and Pending reports are not repeated.

**Cost.** None.

**Test.** "a reply that waited for a Logon has the order's current state" in `fix_status.test.js`.
