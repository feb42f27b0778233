# Moving sets of shards with one plan

## Problem

[Dedicated groups](shard-move.md) moved one shard, once, into a group of its own. An operator who went from one cell to four ran 188 commands with
94 signatures, and doubled the CPU time per event, because 47 groups each paid for their own blocks. Clients with the old topology file lost the moved shards.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| question | options | choice |
| --- | --- | --- |
| Does a group's set of shards change? | A running group imports a shard at a committed height. Or a move always forms a new group. | A new group. An import would make a group's blocks depend on a state from outside its log, in replay, catch-up, audit and recovery, and would stall the group's other shards while the state travels. A new group has that dependency only at height 0, where dedicated groups already had it. Merging and returning are the same operation, with several sources. The cost: an emptied group stays, idle, for its history. |
| Who knows a group's shards? | A certified routing table in every replica and client. Or the topology, checked against the states. | The topology. A shard's state records the definition of its destination, so a node with another definition cannot start, and the audit needs no topology. |
| Which of two groups has the shard now? | A move counter in each message. Or IDs that increase. | Increasing IDs, which the engine enforces. |
| What certifies readiness? | Signatures with a short expiry beside the approvals. Or signatures inside the approved event, and a fresh report at admission. | The latter. Approvals take hours, and an expiry could pass between two shards of one group. |
| How do clients learn the topology? | A file that three operators sign with another command. Or a version that two operators serve alike. | Two operators. TLS already authenticates each by its key in the committee, so a signature would add a ceremony and only allow relaying. |
| May a node host both groups of a shard? | No, as before. Or yes. | Yes, or shards could not return to their first machines. The link to the source is then a loopback connection. |

## Safety

1. **A shard runs in one group at a time.** An engine runs only in the group that its state names. Only the running engine can change that name, to a higher ID, and it then freezes at the end
   of the batch. The next group starts from that frozen state, whose root three operators have certified. By induction, the shard has one history.
2. **The replicas of an added group start alike.** Each requires every final state to name its own definition, so two replicas that share a shard have the same definition and the same states.
   Two definitions of one ID with disjoint shards would need two readiness certificates, and so an honest operator who has signed both. It would have to change its topology under an approved plan.
3. **No event executes twice,** because the used numbers move with the state. A frozen shard answers no read.
4. **A transfer proof may come from any added group.** The check of its group was never what made it genuine: three operators sign only a header that they have computed, and only the shard's own group computes its leaves.
5. **A client switches after two announcements,** of which one is honest. A node that hosts both groups answers from the new one as soon as it has started. So a client ignores the answers of
   a node that has announced a group to which it has not switched yet. It would otherwise record the new group's height for the old one.
6. **A disaster recovery** keeps an added group only if every source group keeps its shards' moves.

**The move is not atomic.** Each shard executes the plan by itself, and a group starts only with all its shards. The rest can always follow, with the same or a new proposal, unless another plan has
taken one of them. The topology rules that out, because it derives each source from the lower IDs, and a source reports no readiness for a shard that it lacks. The remaining way is to remove a group
from the topology while its plan is still approved, start another one with some of its shards, and then have a faulty operator sequence the old plan past admission. The manual forbids the first step.
