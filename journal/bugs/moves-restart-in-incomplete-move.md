# A restart during an incomplete move froze a shard for good

**Found** by a model-run test of the procedures. A plan had executed in one of two source groups, and its announcements had left over 200,000 copied events in the added group. After a restart, that group's replicas stayed `not_ready`,
so the second source refused the plan, and the first shard never traded again.

**Cause.** Three rules formed a cycle. Chain sync stops above 200,000 unexecuted events. A waiting group executes nothing before the move. The move needs that group to vote.

**Fix.** The limit does not apply while the replica has no final state. It exists to let execution catch up, which cannot happen then.

| other option | why not |
| --- | --- |
| Drop expired copies while waiting | Replicas would drop by their own clocks, and diverge. |
| Admit the move without a ready destination once one shard is frozen | The group would then start, but nothing would show that it can. |

**Cost.** A replica that has lost its disk after the move also lacks the final state, and now fetches blocks without that limit until its mirror or a checkpoint arrives. It asks for a checkpoint first, and again every 2 s.

**Test.** `waiting_group_with_many_copies_votes_again_after_a_power_loss`.
