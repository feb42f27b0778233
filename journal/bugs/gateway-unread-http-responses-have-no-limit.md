# Unread HTTP responses had no limit

Found by a model-run test of the gateway. 150 connections held 900 MiB and stayed open.

**Cause.** The socket had no vectored writes, so hyper copied each body and dropped its quota permit. HTTP also had no
write timeout.

**Fix.** The socket has vectored writes and [a timeout for all protocols](gateway-large-update-disconnects-reader.md).

**Test.** "unread HTTP responses count towards the token's quota" in `streams.test.js`.
