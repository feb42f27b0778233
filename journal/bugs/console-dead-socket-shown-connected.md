# The console showed a dead WebSocket as connected

Found by a model-run test of the console in Chromium. With its packets dropped, the book and the account stayed frozen.

**Cause.** A page sees no WebSocket pings, and the health request uses another connection.

**Fix.** The console sends a probe every 4 s, and replaces a connection that has been silent for a whole interval.

**Cost.** One message every 4 s for each open console.

**Test.** "a WebSocket that drops its packets is replaced" in `console_state.test.js`.
