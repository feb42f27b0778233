# Moving one shard out of its group

[Added groups](added-groups.md) have replaced this design, and keep its transfer and forwarding.

## Problem

The unit of placement was the group, fixed in the genesis. A venue with one group could never add a machine, and
a hot shard could not leave its neighbours. The genesis is the cluster ID, so it cannot be edited.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| question | options | choice |
| --- | --- | --- |
| Which group gets the shard? | An ID in the event, with a certified routing table in every replica, transfer check and client. Or an ID that follows from the shard. | 10000 + shard. No table exists, and a transfer proof is accepted from either group. A shard moves once, and two shards cannot share a new group. |
| Who serves the old history? | Copy it. Or let clients ask both groups. Or let the new group forward. | Forward. Old batches hold all shards, so a copy is large. With clients asking, the frozen copy would authorize: a revoked key could still read, and a new key could not. A copy of the accounts at the move tells exactly which side holds an outcome or update. |
| How does the state travel? | New peer links between groups, or the client port of the same operator's node. | The client port, with a login of the operator's key. A replica can trust its own operator's "absent". A replica whose source node is down installs a peer's checkpoint instead. |
| When do the new nodes start? | After the freeze, or before it without a state. | Before. Handshakes, logins and consensus are ready, so the pause is only the transfer. |
| How does a client learn? | A new skip cause or message from the old group, which 0.1.0 clients cannot decode. Or a message from the new group. | Three announcements of the new group. They also show that it can give receipts, so nothing is refused. |
| When does the shard freeze? | At the event, or at the end of its batch. | At the end, which costs one check per request instead of one per event. |

## What the first version missed

The first 110 simulator seeds had 21 failures.

- **The two groups' clocks differ.** If the source group's consensus time was over 3 s ahead, the moved engine found
  every request expired, and the shard stalled. The final state's time is now a floor of the new log clock.
- **A replica without the state buffered blocks forever.** I assumed that ordering would fetch a checkpoint, but it
  compares committed heights, and this replica commits. Execution now asks for one after 2 s.
- **A new client sent to the old group first**, and so took a resubmission for its own retry. It now waits for the
  dedicated group's announcements or pongs, for at most 2 s.
- `qcx init` leaves groups empty after a committee change, so a new group could never have started. It has a flag for this.
- A disaster recovery could restore the source group to before the move, and keep the dedicated group. It now refuses.
- The checkers assumed one chain per shard. A dedicated block can commit before the move and execute after it, so the
  replay follows the order of first execution.

After these fixes, 2,500 seeds passed. With reads of the frozen state enabled on purpose, 25 of 40 seeds fail.

## Measurements

These are `qcx-lab procedure move-shard --groups 1` runs without LTO, with all eight nodes on one 32-core machine
whose load average was 30 or more. So they are upper bounds. None had a refused event or a violation, and every audit passed.

| load | longest wait for a receipt, ms |
| --- | --- |
| `listing` at 15,000 events/s, 2,000 accounts | 211 |
| 5,000 events/s, a final state of 14 MB, restored twice (a second engine classified the lookups) | 2,607 |
| the same, restored once | 385, 969, 932 |

Decoding and restoring took 1.9 s of the first large run, and 0.2 and 0.7 s of the next two. The machine's load varied, so
the change explains at most half of that. Sending a checkpoint ahead of the move would make the pause independent of
the state's size; it is not built.

At the full `listing` rate, one run completed the move and the old resubmissions, and was stopped during its audits,
before its report. A smaller run found that the audit panicked on a lagging shard, with or without a move.

## Two later effects of differing clocks

Five of 10,000 seeds from 5000000 failed. Three had [the full-disk refusal that ended late](replica-states.md).

**A backoff from the source group** (seed 5008810, `Liveness`). Clock steps in the source group had expired an order again and again, so its backoff was at the limit of 1 s. The first request to the dedicated group expired too,
because the client's clock samples predated the move, and the order waited for that backoff. Release 0.3.0 has the same retry rule. The SDK now resets a shard's backoffs when it moves.
In `backoff_from_the_source_group_does_not_delay_an_order_after_the_move`, the longest wait fell from 1,264 to 625 ms, and the seed needs 1,203 ms. Waiting for new clock samples instead would add a round trip to every move's pause, and was not built.

**A block before the shard's time** (seed 5001876, `Matching`). The check was wrong. Two replicas of the dedicated group lacked the final state, and the group's first blocks had a time 8 s before the move's. The engine and the reference matcher
both keep the higher time, but the check required an update's `time` to equal its block's. It now requires the highest time of the shard's blocks so far, which is the same without a move.
Lowering the shard's time instead would revive expired requests. `shard_time_does_not_follow_a_dedicated_group_whose_clocks_are_behind` scripts the case.

Seed 5009001 still needs 1,230 ms, and was not traced.

## A liveness check that mixed two clocks

Seeds 24001459 and 24002673 failed `Liveness` with a denial that never came, and looked like a regression of streams and fences. The check was wrong. A power loss had taken back a step of the source
group's clocks, so the denial rightly waited for its request's expiry. The check allowed for that, but compared the client's highest expiry with the clock of its first pending shard, which had moved
to a group whose clocks were ahead. It now compares each shard's own values. The same trace showed that odd clients took node 4 for a twin of node 0, and so never reached operator 0 in these runs.
