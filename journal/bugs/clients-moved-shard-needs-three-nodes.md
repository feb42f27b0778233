# A client that reaches two operators cannot trade in a moved shard

**Found by** a model-run test of the nodes. Its orders timed out there, and executed in the other shards.

**Cause.** The client switched groups after three announcements, so it kept sending to the old group.

**Fix.** Two announcements suffice, because one is honest.

**Cost.** During a move, requests can reach the new group before its third node is ready, and wait there.

**Test.** `two_announcements_route_a_shard_to_its_dedicated_group` in `qcx-client/tests/scripted/group_isolation.rs`.
