# A reset discarded fills that no client had read

Found by a model-run test of the FIX interface. A client with ResetOnLogon gave up several Logons while the gateway was
paused. It then received between none and four of its five fills.

**Cause.** The feed position advanced when a report was queued for a socket. The gateway wrote the reports to
connections that were already closed, and the next reset removed the only way to ask for them.

**Fix.** The session stores the index of the first message that its client has not confirmed (`fix/delivery.rs`). FIX
has no acknowledgement, but an engine answers a TestRequest only after the messages before it, so the gateway sends one
a second after a report. After a reset, the unconfirmed messages get new numbers and PossResend. Some engines answer a
TestRequest above a gap, so one that was sent before the Logon or the last ResendRequest confirms nothing. Waiting for
the client's first message before any report was considered and dropped: it does not cover a crash later in the session.
Status reports and messages with a RefSeqNum are not repeated, because a client could not tell that they are old.

**Cost.** Up to one TestRequest per second and session, one more key in the gateway's store, and repeated reports after
a reset. The messages of a client that never answers are not pruned.

**Test.** `reset_repeats_only_the_unconfirmed_messages` in `fix/session/tests.rs`, the two tests after it, and "a daily
reset loses no fill" in `fix_delivery.test.js`.
