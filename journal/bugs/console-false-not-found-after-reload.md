Superseded by [deadlines for attempts](../console-deadlines.md).

# The console denied an order that was still on its way

Found by a model-run test of the console in Chromium. With the POST delayed in a proxy, a reload showed "Not found", and
the order then executed.

**Cause.** A 404 from the gateway was taken as final, although the gateway had not received the request yet.

**Fix.** Each request counts its attempts that the gateway has not answered. A 404 means "Not executed" only if there is
none. An existing test expected "Not found" for an aborted POST, which the page cannot tell from a delayed one; it now
expects "Unknown".

**Cost.** An order whose request was really lost stays Unknown too.

**Test.** "an order that is still on its way stays unknown" in `console_state.test.js`.
