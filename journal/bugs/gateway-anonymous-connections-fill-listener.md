# Connections without a token could fill the REST and FIX listeners

**Found** by a model-run test of the guards.

**Cause.** Only the public listener had a limit per address, because the clients behind a load balancer share one.

**Fix.** A full listener closes the oldest connection without a token of the address that has the most, once it is 1 s old. Below its capacity it refuses nobody.

**Cost.** In such a flood, a new client waits 1 s for each listener's worth of connections before it in the backlog.

**Test.** "connections without a token cannot fill a listener".
