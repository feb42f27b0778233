# Wrong passwords moved a client past a fill

Found by a model-run test of the FIX interface. After four refused Logons, QuickFIX resumed its session and never
received a fill from the time in which it was offline.

**Cause.** Each refusal was a Logout with MsgSeqNum 1. QuickFIX advances its inbound number for any Logout, so it later
discarded real messages as too low.

**Fix.** A connection that has not authenticated gets no message. Using the session's own numbers for the refusal would
let anyone without the token consume them.

**Cost.** The cause of the refusal is only in the gateway's log.

**Test.** "refused Logons lose no fill" in `fix_delivery.test.js`.
