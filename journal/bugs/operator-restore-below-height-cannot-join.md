# `restore --below-height` left a directory that could not join

Found by a model-run test of the operator's tools. `join` lacked the first batch, which was in the archive.

**Cause.** Both checkpoints were above the cut, and the replay from genesis did not read the archive. The cut also dropped whole
segments, sometimes all.

**Fix.** The restore cuts inside a segment, takes the newest retained checkpoint below the cut, and copies the batches above it
from the archive.

**Test.** `qcx-archive`: `restore_takes_the_batches_of_its_replay_from_the_archive`. `qcx`, `cli`:
`abandoned_chain_returns_from_no_archive_backup_or_index`.
