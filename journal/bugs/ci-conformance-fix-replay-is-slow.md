# The conformance suite reported no progress after a gateway lost its disk

**Found** once in `erase_gateway_disk_during_stall`, on a heavily loaded machine. It did not repeat in 41 executions of that fault with 2 to 6 cores, and did in the third with two cores and three busy loops.

**Cause.** Nothing hung. A gateway with an empty disk repeats all FIX reports before it answers. The FIX adapter got its first answer after 27 s, while REST needed about 5 s,
and it then progressed too slowly to finish within 60 s. It parsed the reports with `simplefix`, which takes 0.13 ms of CPU time for each.

**Fix.** The adapter splits the messages itself, which is nine times faster. One run with the same cores and busy loops then passed. No limit or workload has changed.

**Still possible.** With two cores, the command line's adapter once missed the same limit in another phase, at a median of 1 s per process.

**Cost.** None.
