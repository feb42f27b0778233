# An altered repeat looked executed

Found by a model-run test of FIX. A request that reused a ClOrdID with other terms got ExecType I for the original order.

**Cause.** If a timed-out request's ClOrdID had an order when the reply was built, the reply reported that order without comparing the requests.

**Fix.** Such a reply is now the conflict. The request's final answer can repeat it.

**Cost.** One copy of each FIX command.

**Test.** "a reply that waited for a Logon has the order's current state" in `fix_status.test.js`.
