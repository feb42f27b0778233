# A WebSocket without a token outlived its deadline

Found by a model-run test of the gateway. It sent invalid calls and read nothing, and stayed open for 30 s or more.

**Cause.** The deadline applied only while the gateway waited for a message.

**Fix.** It is now a branch beside the connection's reader and writer, like revocation.

**Test.** "a WebSocket without a token closes although it is blocked" in `streams.test.js`.
