# A node with a hung disk grew without a bound

**Found** by two model-run tests. With fsync delayed, a node grew from 359 to 2,255 MiB in 40 s. With a frozen file system and requests of 32 KB, it grew by 1.9 GB, and its first limit would have applied at 16 GB.

**Cause.** The limit on unstored blocks counted events, and stopped only admission. The node then fetched every request from its peers, and committed, executed and kept it.

**Fix.** [The limit counts bytes](../limits-in-bytes.md#unstored-blocks). At 384 MiB the replica stops following the chain until it has stored a quarter of them. The two tests now end flat, at 879 and 858 MiB. That is 530 and 740 MiB of growth.

That was still 2.5 times the usual size. We first blamed the estimate of a block's memory, but the heap reserve adds a third, which explains the first figure. A lower limit would shed bursts, so it is now an eighth only once the log has synced nothing for 1 s, when the replica cannot vote anyway.
In three alternating runs at 150,000 events/s, the node grew from 330 to 370 MiB to 472 to 514, instead of 858 to 908. Its healthy peers had 486 to 574. The test with requests of 32 KB was not repeated.

**Cost.** Such a node no longer signs results from memory, so it uses up the tolerated fault a few seconds earlier. It could not vote anyway. A slow history causes shedding from about 700,000 batched events on, instead of 1,300,000.

**Tests.** `memory::` in the simulator stalls history, execution and the write-ahead log, on one node and on all.
