# Cancel on disconnect cancelled an order that was repeated after a failover

**Found** by a model-run test of the gateway. The client repeated an unanswered order on another gateway 3 s after the disconnection, and the first gateway
cancelled it when its link returned.

**Cause.** The cutoff covered every order with an unanswered ID, whichever gateway had sent it.

**Fix.** Such an order counts only if this process sent its event, or its number is within 1 s of the cutoff. A bound on time alone would spare the
connection's own orders that execute late.

**Cost.** After a restart, the earlier process's events are unknown, so the ID alone still decides.

**Test.** "an unanswered order is cancelled only if this gateway has placed it" in `fix_disconnect.test.js`.
