# The console showed a new pair only after a reload

Found by a model-run test of the console.

**Cause.** It stopped reading the pairs once every shard had answered.

**Fix.** It reads them every 10 s.

**Cost.** That request.

**Test.** "a new pair appears without a reload" in `console_state.test.js`.
