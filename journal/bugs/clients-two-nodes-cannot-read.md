# An idle group did not answer a read that reached two nodes

**Found** by two model-run tests, of the clients and of the nodes. Orders worked through two nodes, and reads ended as unavailable.

**Cause.** A read waits for a consensus time, which needs three watermarks. Only the replicas that held the read raised theirs.

**Fix.** While execution waits for a time that the replica's own log has reached, it sends `FetchWatermark` with each heartbeat. That covers every deadline that only some replicas know.
A peer publishes at most one segment for each such time. Following the second highest committed watermark needs no message, but would add a block after every burst of orders, so it was not built.

**Cost.** A new message in peer protocol 3. Such a read takes up to 200 ms longer.

**Test.** `read_from_two_nodes_completes_and_the_group_is_idle_again`.
