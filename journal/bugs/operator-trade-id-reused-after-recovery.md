# A trade got the ID of a lost one

A model-run test of the operator's tools got `T0-6-0` for two different trades, before and after a disaster recovery. The cause, the fix and the tests are those of
[withdrawal IDs](operator-withdrawal-id-reused-after-recovery.md).

A FIX ExecID is built on the feed index, which a recovery reuses, so a client would drop a new fill as a known one. It now ends with the update's sequence number
divided by 10^13, unless that is 0. The gateway stores that value only where it is set, so its earlier records are read unchanged. The test is `recovery.test.js`.
