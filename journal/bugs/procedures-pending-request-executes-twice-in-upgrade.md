# A request in flight during the upgrade executed twice

Found by a model-run test of the upgrade procedure. A delayed withdrawal of 0.1.0 and its repetition on the new gateway both executed.

**Cause.** The old event has no tag, so the shard cannot relate the two.

**Fix.** The feeds are read again 4 s after the start, when every request of the old process has expired. Unbound imported IDs wait for that read, and so does their publication. Resending the old event under its number would need no wait, but a second way of sending.

**Cost.** Those IDs cannot be repeated in the first 4 s after the upgrade.

**Test.** `upgrade.test.js`.
