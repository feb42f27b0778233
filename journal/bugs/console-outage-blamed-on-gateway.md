# The console blamed the gateway for an outage of the venue

Found by a model-run test of the console in Chromium. Two nodes were stopped.

**Cause.** Requests that waited for the venue held all six of the browser's connections, so the health request timed out
in its queue.

**Fix.** The header also uses the WebSocket's `status` channel, and names stalled shards first.

**Test.** "requests that wait for the venue do not implicate the gateway" in `console_state.test.js`.
