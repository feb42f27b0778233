# The trace log contained tokens

**Found** by a model-run test of the guards. With `QCX_LOG=trace`, the gateway logged the token of a WebSocket `authenticate` call, as text and in hexadecimal.

**Cause.** The WebSocket library's trace records have whole frames.

**Fix.** Whatever the filter says, libraries log no more than `debug`. Capping only that library would miss the next one.

**Test.** "no log filter reveals a token".
