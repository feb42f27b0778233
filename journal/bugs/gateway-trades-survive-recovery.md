# A gateway served trades that a disaster recovery had lost

Found by reading the code. If `trades` stayed in the data directory, as after deleting only `cache`, the trade list had a lost trade and lacked the one that reused its feed index.
The documented procedure empties the whole directory, and was not affected.

**Cause.** The file named its range only by feed indexes, which a recovery reuses.

**Fix.** The file ends with the shard's recovery epoch, and one from another epoch is ignored. A file of release 0.2.0 has none, and still loads.

**Cost.** After a recovery, trades and candles reach back only as far as on a new gateway.

**Test.** "stored trades and candles that a disaster recovery lost are not served" in `recovery.test.js`.
