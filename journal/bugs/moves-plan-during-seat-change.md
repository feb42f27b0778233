# A move that was proposed during a seat change executed in one source group only

**Found** by a model-run test of the procedures. One source froze its shard, and the other rejected the plan with `shard_not_movable`. That used the event's number, so no repetition completed the move.

**Cause.** The readiness certificate names the client's latest epoch. Between the first and the last machine's `qcx committee submit`, some groups do not have that committee.

**Fix.** A report counts only if it comes from a node of the source group that has announced the latest epoch. So no certificate exists until three nodes of each source have the change, and `qcx admin move-shards` names the missing ones.

| other option | why not |
| --- | --- |
| Name the earliest epoch that verifies the signatures | It lets the move pass during the change, but a faulty successor that reports early forces the later epoch again. |
| Read each source shard, and compare the answer's epoch | A frozen shard answers no read, so a new proposal could not complete an earlier move. |

**Cost.** A move cannot be proposed while a seat change is incomplete. A node that knows a change commits it with its next blocks, long before approvals arrive; that interval is not checked.

**Test.** `readiness_certificate_waits_until_the_source_group_has_its_committee`.
