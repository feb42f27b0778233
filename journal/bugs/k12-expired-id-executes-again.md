# K12: an old ID executed again

Found by a review of the documented limits. With `expired_id_retention_s`, a repetition after both retention periods executed.

**Cause.** Pruning removed the last record of the ID.

**Fix.** The record is kept forever, at about 40 bytes plus the ID. The setting is still parsed, so that existing files load, and is ignored with a warning. A rebuild of the cache restores the IDs that it has freed.

**Test.** `retention.test.js`.
