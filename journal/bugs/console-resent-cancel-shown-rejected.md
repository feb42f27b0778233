Superseded by [deadlines for attempts](../console-deadlines.md).

# The console showed an executed cancellation as rejected

Found by a model-run test of the console. A connection closed before the answer, and Chromium sent the request again.

**Cause.** The console cancels a single order without a client order ID, so that a stalled home shard does not block it. The venue therefore rejects a copy, which the console expected only from its Retry button.

**Fix.** After any such rejection, the console reads the order. If it is closed, the console shows its state.

**Cost.** One read per rejected cancellation.

**Test.** "a cancellation that the browser resends is not shown as rejected" in `console_state.test.js`.
