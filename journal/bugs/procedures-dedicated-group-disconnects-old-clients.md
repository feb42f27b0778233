# Clients of 0.1.0 cannot use a node that also hosts a dedicated group (open)

**Found** by a model-run test of the procedures. After a dedicated group had joined the nodes of another group, a client of 0.1.0 could not trade in that other group.

**Cause.** The node sends `ShardMoved` after each `Welcome`, and 0.1.0 closes a connection at a message that it cannot decode.

**No fix in the node serves both releases.** A client of 0.2.0 needs the announcement before it sends anything for the moved shard. Until then it may send only logins and pings, which are equal in 0.1.0.
An announcement on request would therefore keep 0.1.0 and cut off 0.2.0. The move procedure now says so. Upgrade such clients first, or keep dedicated groups on nodes of their own.

**Test.** None. The programs of that release are no longer supported.
