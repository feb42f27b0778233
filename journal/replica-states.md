# One state per replica decides readiness, and what a node admits

**Problem.** Model-run tests of operating procedures found four cases in which a node's report or its admission ignored something that the node knew:

| case | cause |
| --- | --- |
| `/ready` passed on four full disks, which refused every order and the administrators' halt. | Readiness did not include the disk. Admission let only accounts' cancellations pass. |
| `qcx cluster status` called healthy nodes `backfilling` when their group had no quorum. | It inferred the cause from two booleans: serving, but not ready. |
| A second shard moved to a group that could not vote, and stopped trading. | `qcx init` refused a node with data, and the move checked only connections. |
| One larger disk admitted orders until the other three nodes exited. | Each replica looked only at its own disk, but stores what any one admits. |

**State.** The node now names the first condition of readiness that it fails. `/ready`, `/status` and the command line show that one value, and infer nothing. A full disk comes last, so `disk_full` means "otherwise ready",
and `qcx cluster up` accepts it: the operator of a full venue must be able to start it in order to halt it.

**Full disks** admit every approved request but registrations and deposits, and key revocations. A list of emergency actions would miss the next one, whereas only those two come in bulk. Anyone can replay approvals, so they share the limit
of 1 event/s, and a copy with a bad signature gets its tokens back. A full replica also tells its peers ten times a second. Two such reports make a replica refuse orders: one could be a lie, and the group survives the loss of one.
A faulty operator and one full disk can thus stop orders, which that operator could also do by stopping once the full node exits.

**The end of a refusal.** At first a report was sent every 500 ms and counted for 1.5 s. Three of 10,000 simulator seeds then missed the 2 s bound, and eleven needed over 1 s. The first guesses were the new handshake, the request format and the clock changes.
But in all fourteen, the order was refused as `DiskFull` after the disks had space again. A replica noticed a report's expiry only at its next check, so it refused for up to 2 s more, and the SDK's backoff had meanwhile grown to 1 s.
Release 0.3.0 has the backoff, but no reports.

| option | result |
| --- | --- |
| A message that withdraws the report | Not built. A full node often exits and forgets its report, as in seed 5000738, and a message can be lost. So the lifetime would still set the bound. |
| A refusing replica checks and reports every 100 ms, and a report counts for 500 ms | Chosen. Alone, it makes the fourteen seeds recover within 450 ms. The scripted test, which lets the backoff grow, still needs over 1 s. |
| The SDK's backoff stops at 100 ms, as for `Unavailable` | Chosen too. The scripted test passes, and the slowest of the fourteen needs 535 ms. Such a refusal precedes verification and takes no tokens. |

The cost is that a gap of over 500 ms between a full peer's reports lets orders pass until its next one. They use some of its `min_free_bytes`, as do the orders that arrive before its first check.

**Moves.**

| option | result |
| --- | --- |
| Fix only `qcx init` | Any other reason for a group not to vote would freeze the shard again. |
| The command line probes the destination | The client protocol shows no difference between a voting group without its shard and one that cannot vote. It would also miss `qcx submit`, days after the proposal. |
| The destination connects to its source only once it votes | A replaced disk needs the final state in order to execute, so this risks a cycle. |
| The source admits a move only within 1 s of a report from its operator's new node | Chosen. The report also proves the link by which the state will travel. |

One admitting replica is enough, so a faulty operator can still pass an approved move early. Safety does not depend on this rule, and the simulator leaves it off so that it keeps moving shards to failing groups. A refused move ends as a timeout.

**Tests.** `qcx`, `cli`: `full_disks_fail_the_status_and_admit_the_halt`, `cluster_status_does_not_blame_the_nodes_that_have_their_history`, `shard_keeps_trading_until_its_dedicated_group_votes`, `second_shard_moves_to_the_nodes_of_the_first`.
`qcx-replica`: `full_disk_admits_controls_and_revocations_but_no_deposit`, `move_is_admitted_only_shortly_after_its_destination_was_ready`, `replica_with_free_space_refuses_orders_while_two_peers_are_full`.
`qcx-simulator`: `refused_order_executes_within_a_second_once_two_full_disks_have_space`, `replicas_with_free_space_refuse_orders_for_as_long_as_two_peers_are_full`.
