# `qcx recover` needed a checkpoint that both survivors held

A model-run test of the procedures found it. After two seat changes, an empty replica can start only from a checkpoint. One survivor had skipped
the newest ones while it caught up, so no checkpoint had two signers.

The fix and the test are those of [the missed rotations](procedures-recover-stalls-after-two-key-rotations.md).
