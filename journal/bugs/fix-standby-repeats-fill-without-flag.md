# A standby gateway repeated a fill without PossResend

Found by a model-run test of the FIX interface. After a failover, a client received a known fill again, with the same
ExecID and no flag.

**Cause.** Only updates from before the process began to follow the account were flagged. A standby follows it while
another gateway delivers.

**Fix.** Each connection reads the venue's feed indexes when it starts, and flags every update up to them. Until a shard
has answered, all its updates are flagged.

**Cost.** One read per shard and Logon. Reports from the time before a Logon have the flag even on their first delivery.

**Test.** "a standby marks the reports that another gateway may have sent" in `fix_delivery.test.js`.
