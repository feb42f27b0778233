# A client that reaches two operators cannot trade in a moved shard

**Found by** a model-run test of the nodes. Its orders timed out there, and executed in the other shards.

**Cause.** The client switched groups after three announcements, so it kept sending to the old group.

**Fix.** Two announcements suffice, because one is honest.

**Cost.** During a move, requests can reach the new group before its third node is ready, and wait there.

**Test.** `two_announcements_route_a_shard_to_its_dedicated_group` in `qcx-client/tests/scripted/group_isolation.rs`.

**Regression.** The two nodes that still lacked the state then refused orders, which failed `qcx-lab procedure move-shard` in 4 of 10 runs. The client now signs after the third announcement,
or 400 ms after the second. The test is `orders_wait_briefly_for_a_third_announcement`.
