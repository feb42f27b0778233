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
6. **A disaster recovery** keeps an added group only if every source group keeps its shards' moves, or [freezes them at its anchor](lost-moves.md).

**The move is not atomic.** Each shard executes the plan by itself, and a group starts only with all its shards. The rest can always follow, with the same or a new proposal, unless another plan has
taken one of them. The topology rules that out, because it derives each source from the lower IDs, and a source reports no readiness for a shard that it lacks. The remaining way is to remove a group
from the topology while its plan is still approved, start another one with some of its shards, and then have a faulty operator sequence the old plan past admission. The manual forbids the first step.

## The pause

The first version fetched, decoded and hashed each state after the freeze, as dedicated groups did.

| option | result |
| --- | --- |
| Move one shard at a time | Not possible: a group starts with all its shards. |
| Send a snapshot ahead, and the changed pages after the freeze | Not built. The indexes and the hash tree would still be rebuilt after the freeze. |
| Form the new group on the old nodes, and then move its replicas | Not built. It needs no transfer, but a restart of every old node and a handover of each replica. |
| A mirror: the waiting replica executes the source group's blocks for its shards | Chosen. |

The mirror replaced the download instead of adding to it: a replica that starts after the move copies a frozen engine, and has no block to execute. The state root omits keys, used numbers, waiting requests and
controls, so a mirror's other state rests on determinism, as a replica's does, and on the operator's own source node, as the download did. A test compares the two snapshots byte for byte.
The first version took about 1 s to decode and hash 21 shards of the `peak` profile, on a busy machine.

The rest of the pause is a fixed number of network delays. The longest wait for a receipt in the simulator, with sealed requests, over 6 seeds at 200 orders/s:

| one-way delay | without a move | with a move |
| --- | --- | --- |
| 0.1 ms | 5.4 ms | 17.0 ms |
| 1 ms | 15.8 ms | 23.4 ms |
| 15 ms | 109 ms | 123 ms |
| 36 ms | 256 ms | 290 ms |

With real processes: `qcx-lab procedure add-cell --profile peak --groups 1 --sealed --rate 60000`, three runs of each commit, with all 12 nodes and the load generator on one 32-core AMD EPYC machine.
A run includes both moves of 2,000,000 resting orders, a killed operator and a rolling restart. Other changes also lie between the two commits.

| | download after the freeze (ea02f19a) | mirror and copies (4d18f3d4) |
| --- | --- | --- |
| longest wait | 1,329, 769, 745 ms | 335, 294, 405 ms |
| longest wait after the first 2 s | 1,329, 769, 745 ms | 202, 233, 231 ms |
| p99 | 1,114, 587, 603 ms | 184, 180, 166 ms |
| p50 | 10, 9, 9 ms | 17, 20, 18 ms |
| overtakes beyond 2 ms | 81,320, 45,882, 43,838 | 0, 23, 0 |
| largest gap of an overtake | 1,184, 655, 623 ms | 1.5, 4.2, 1.3 ms |

**The target of 250 ms is missed.** The longest waits are now in the first 2 s, while eight nodes start and copy their shards on the same machine, and the generator itself lags by up to 211 ms.
Separate machines were not measured. The cause of the higher median was not isolated; the mirrors execute each block a second time on the same cores.

A client keeps its connection to a node that only gains a group, and paces its logins at a waiting group, so that following the topology delays no request.

## Fair order across the move

A frozen shard ignores the requests that follow its move, and clients sent them again in no particular order.

| option | result |
| --- | --- |
| The source nodes forward those requests in their order | Rejected. A sealed request opens only in its own group, and a client that has already switched would overtake them. |
| Clients hold their requests around the move | Rejected. It favours whoever ignores the rule. |
| Clients switch at an announced time, and the source executes a little longer | Rejected. In that interval, a request to the source overtakes an earlier one to the new group. |
| Clients send each request to both groups, and the engine schedules the freeze | Not built. The move's event would no longer mark the freeze, on which disaster recovery and the checkers rely. |
| Clients send to both groups after an administrator's announcement | Chosen. It changes no replicated rule. |

Let A precede B at all honest nodes of both groups. If B executes in the source group, A was sequenced before it there. Otherwise A executes in the source group, or both execute in the new one, which
sequenced their copies fairly while it waited for the state. A request without a copy was sent before the notice arrived, and so precedes the plan, which no operator sees for another 200 ms.
A copy is a retry in every other respect: the used numbers skip it, and the SDK gives no denial until it has expired.

The first version also copied requests with approvals. The plan's own denial under old rules then waited for that expiry, and ended as unknown.

The limit: an administrator who announces a plan and does not send it leaves up to 3 s of copies in the waiting group. They expire without effect, but the group holds them until it starts, and a replica that loses
its disk meanwhile votes again only after the move.

## A lookup that missed the redirection

At 30,000 events/s, `add-cell` once reported an executed event as below the deduplication floor. Retention had added a second input for lookups, for a shard that is ahead of its header. The added group
redirected only the first kind to the source, so three replicas searched their own history and answered "absent". 300 seeds had passed, because the simulator's jobs rarely fall behind. The redirection now
uses a match without a wildcard, and a scenario slows the jobs.

## `/ready` of a node that gains a group

A node had the least state of its replicas, so `/ready` failed on a healthy voter from its restart with an added group until the move, and operators who waited for it, one at a time, never reached the third node.
Ignoring every added group without a state would be wrong: a replica that has lost its directory after the move has none either, and its peers need it. So a group is ignored only while its mirrors are loaded and none of their shards is frozen.
That is as current as the operator's own source replica. A node that has only such groups keeps their state, so its `/ready` still marks the end of the move.
