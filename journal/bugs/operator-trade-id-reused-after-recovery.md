# A trade got the ID of a lost one

A model-run test of the operator's tools got `T0-6-0` for two different trades, before and after a disaster recovery. The cause, the fix and the tests are those of
[withdrawal IDs](operator-withdrawal-id-reused-after-recovery.md).
