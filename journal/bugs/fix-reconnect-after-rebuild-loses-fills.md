# A session resumed by chance after a cache rebuild

Found by a model-run test of the FIX interface. After a rebuild, QuickFIX reconnected until the gateway's numbers had
caught up with its own. A fill was lost, and an order that had been reported as Expired executed.

**Cause.** The gateway treated a lost session as a new one that had a gap. It sent reports on connections that the
client dropped, and requested all of the client's old messages.

**Fix.** A Logon with a MsgSeqNum above 1 is refused while the gateway has no session for the client. The Logout names
ResetSeqNumFlag.

**Cost.** A client that never resets cannot log on to such a gateway until it does.

**Test.** `unknown_session_cannot_be_resumed` in `fix/session/tests.rs`, and "a session that the gateway has lost
continues only with a reset" in `fix_delivery.test.js`.
