# Deleting a cache of 0.2.0 restored the FIX sessions of 0.1.0

Found by a model-run test of upgrades. The directory had gone from 0.1.0 to 0.2.0, and `cache` was deleted before the first start of 0.3.0. The gateway accepted a Logon without a reset, and reused sequence numbers.

**Cause.** Release 0.2.0 records its import only in `cache`.

**Fix.** We first concluded that the directory then equals one of 0.1.0, and only added an upgrade step. That was wrong: 0.2.0 creates `trades` after its import and before it accepts FIX
connections, and 0.1.0 has no such directory. If it exists, the import skips the sessions.

**Cost.** None. Whoever deletes both `cache` and `trades` has restored a directory of 0.1.0.

**Test.** "deleting a cache of release 0.2.0 restores no FIX session of 0.1.0" in `upgrade.test.js`.
