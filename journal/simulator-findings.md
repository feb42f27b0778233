# Bugs that the simulator found

No run showed a fork, an unfair order, a double execution or lost data. A seed reproduces a bug only
with the code and the generator of its time, so most bugs also have a scripted test or a planted bug.

| # | symptom and rate | cause | fix | regression test |
| --- | --- | --- | --- | --- |
| 1 | After a power loss on all four nodes, three replicas denied an account for whose registration the client held a receipt. 8 of 600 seeds. | The QC that commits a block becomes durable only with the next vote. The replicas restarted one block short and answered lookups before committing it again. | A restarted replica votes at once, but answers only when its highest certified block has committed or no block with segments is uncommitted. | `last_receipt_survives_power_loss_on_all_replicas` |
| 2 | After a power loss, an idle replica never served clients again. 6 of 12,000. | History ended with an empty block whose commit QC was lost. Execution waited to replay it, and nothing commits an empty block on an idle shard. | Blocks from local history count as committed. | `history_is_committed_after_a_restart_without_any_peer` |
| 3 | With one node down, 4,000 views committed nothing. Seed 35702. | A replica's root was ahead of its commit QC, which fix 2 makes possible. It saw no work and proposed only after its peers had timed out, so no two consecutive views had a QC. | A leader proposes while no known QC commits its root. | `idle_leader_proposes_until_a_known_qc_commits_its_root` |
| 4 | A replica sent a timeout after it had detected the rollback of its disk. Seed 39845. | The third peer's proof arrived while the statement waited for its fsync. A queued vote would have left in the same way. | Detection discards the queued statements. | `late_detection_of_a_rollback_discards_the_queued_timeout` |
| 5 | After shard time stepped forward, orders were refused for 2 s. 2 of 600. | The SDK signed each retry with the same stale clock estimate. | An `Expired` or `TooFarAhead` refusal resamples the clocks. | `order_commits_promptly_after_shard_time_steps_forward` |
| 6 | An admitted order expired silently in such a step, and missed the 2 s limit. 3 of 12,000. | No refusal told the SDK. | It samples the clocks every 500 ms while submissions are pending. | `admitted_order_that_a_step_expires_is_retried_promptly` |
| 7 | After all nodes restarted with earlier clocks, reads and expiry checks hung. 2 of 4,000. | A read's `min_time` never decreased, and the expiry check's timeout grew with the step. | `min_time` follows the estimate down, and the timeout is capped. | `read_completes_after_shard_time_steps_back` (reads only) |
| 8 | With one node dead and one clock far ahead, every request was refused as `TooFarAhead`. Seed 26657. | The dead node's last sample stayed in the SDK's median forever. | The median uses connected nodes when there are three. | `clock_sample_of_a_disconnected_node_does_not_move_shard_time` |
| 9 | A dead-man switch of 0 ms cancelled a later order only if the SDK packed both into one request. 21 of 223 seeds. | Timers fired between requests, not between events. | The switch is checked right after it is set. | `dead_man_switch_of_0_ms_spares_a_later_order_of_the_same_request` |
| 10 | A submission failed as unknown before its deadline. 4 of 3,000. | After a retry was skipped as unauthorized, the expiry check used its own, shorter timeout. | It lasts until the caller's deadline. | `expiry_check_of_an_unauthorized_retry_lasts_until_the_deadline` |
| 11 | A denied submission had no result after 20 s. 2 of 50,000. | Its expiry check was sent while the SDK's estimate of shard time was far too low, and the attempt's timeout included that difference. The nodes restarted and lost the read. | An attempt waits at most `request_lifetime` for `min_time`. | `expiry_check_that_was_sent_with_a_low_clock_estimate_is_repeated` |
| 12 | After all nodes restarted with earlier clocks, three replicas gave a new request timestamps below those of one that had already executed. 1 of 40,000. | The log clock rose to the horizon only when a peer's clock arrived, not when a block committed again. | It also rises at each commit. | `log_clock_rises_to_the_horizon_of_a_committed_block` |
| 13 | A request that two committed logs held was not sequenced. Seed 97862. | One of its timestamps was far ahead, and the third live replica had caught up without its body. | A replica fetches and timestamps such requests. | `replica_timestamps_a_committed_request_that_it_missed_in_a_partition` |

## Mistakes in the checks

- After fix 10, 5 of 10,000 seeds missed the 20 s limit for calls. Shard time had stepped back, by up to an
  hour, so an earlier request could still execute and no denial was final. Such a submission may now wait
  until 2 s after that expiry, and all five completed by then. Every other call keeps the limit.
- The first finality check knew a header only if a replica had delivered its batch to a frontend. A
  batch that executes during a restart is not delivered, so a valid receipt was reported. The check
  now also records the headers that replicas send to peers and to history.
- The flood test reported growth twice, and both times the test was wrong. Its first version ended
  after 0.36 s, before the first unanswered fetch expires at 2 s. The second compared two adjacent
  phases, and failed when bounded hash tables doubled between them. Over 14 phases the heap was 10.7,
  11.9, 13.6, 13.8 … 14.3 MB. The same limit per phase now applies to the mean of five phases.

## Runs

About 72,000 seeds ran while these bugs were fixed. The 16,000 that started after the last fix
(46000..52000 and 106000..116000) passed. 17,000 Twins runs and 500 fuzzer seeds passed on commits
before the last fixes. The healthy hour committed 127,757 blocks through 4,280 stalls and periods of
jitter, and excluded no operator (380 s on a busy machine).

Before order votes and deferred verification, 100,008 plain seeds (`fb19a65` with the patch of `6c0b470`) and
100,008 Twins seeds (`9f0cbf7`) passed; [the adversaries' seeds](byzantine-defences.md#thirty-thousand-seeds) had 10 failures.
The first sweep with both mechanisms had 50,000 plain seeds, 20,000 Twins seeds and 600 seeds of each of 31 adversaries,
and found only bug 11. After its fix, 85,000 plain seeds, 20,000 Twins seeds and 20,120 adversary runs passed.

Sweeps at `2ea5777` (100,000 plain seeds), `67fd9e8` (10,000), `d15cdf7` (8,000), `9b7a58f` without `d206a5a` (6,000) and
`98038e4` (5,000), each with Twins and adversary seeds, found nothing.

## The check of 656ace5

A reader who wrote none of the code made the long runs. The 100,000 seeds had
882,645 faults and 36,073,132 events. Of their liveness probes, 65 took over 1 s and 2 over 1.5 s. No run on real processes had a
wrong answer. These are all the failures.

### Chaos with a round trip of 30 ms misses the 2 s bound

    qcx-lab chaos --seconds 300 --rate 5000 --groups 2 --rtt-ms 30 --loss-percent 1 --seed 1029250739

| change to that command | longest wait with a quorum, s |
| --- | --- |
| none | 2.9, 3.3, 3.6, 3.7 |
| `--checkpoint-interval 1000000` | 3.1 |
| `--checkpoint-interval 200000` | 1.6, 1.6, 1.8 |
| `--checkpoint-interval 50000` | 1.1 |
| every fault but `crash-all` | 0.8, 0.9 |

The cause is replay. In the first run, recovery from `crash-all` took 0.95 s at 27 s and 2.35 s at 235 s. The venue then had 1,200,000 events
in only 3,600 blocks per group, so neither the event count nor the limit of 8,000 blocks had caused a checkpoint. Eight replicas replayed
from genesis on eight cores in 1.4 to 2.1 s. Without the delay, blocks are more frequent, and the two 30-minute runs passed.
[Another checkpoint rule](restart-time.md#a-checkpoint-every-three-seconds) fixed it.

### On separate machines

| observation | cause |
| --- | --- |
| Gateway requests waited 2.4 to 2.8 s after three consecutive kills of everything. | Each 2-vCPU machine replayed four groups of about 7,000 blocks. With two groups, no restart cost over 1.5 s. |
| Under `forge`, three waits were 2.1 to 2.2 s. | Each followed the restart of an honest node, which the quorum then needs. |
| Under `forge`, an SDK event waited 49 s. | A power loss and four kills of honest nodes, one for 16 s, fell within 40 s, and a restart took up to 4.7 s. The logs show three voting honest replicas in the slower group for about 3 s of the first 42 s. A receipt needs all three. Afterwards, 109,000 receipts arrived in 7 s, at least 5,500 in each second, so the tail was a backlog and not a stall. In the simulator, which charges no CPU time, 8,000 events of such a 16 s outage all have receipts within 2 s. `receipts_follow_promptly_when_the_third_honest_replica_returns` checks 400. |
| Requests waited 3.5 s and 6.7 s after a power loss of the gateway's machine. | No reset reaches a client that only waits. In the second case, eight requests completed 20.1 s after they were sent, which is the client's timeout, and the others 1.4 s after the restart. After the first case, at `98038e4`, the client's REST connections got TCP keepalive. |

## Planted bugs at e741066

Of the 27 bugs, 11 were run again, and each was caught: `quorum-of-2`, `vote-before-fsync`,
`commit-without-consecutive-views`, `no-deduplication-after-snapshot`, `no-escrow-check`, `read-of-uncommitted-state`,
and the next ones in the script's order. The others were not run. At `5f1d307`, all 27 patches apply and compile.

## The check of beddb13

Another reader who wrote none of the code made [the long runs](long-runs.md). The 100,000 seeds had
879,214 faults and 36,330,246 events. Of their liveness probes, 78 took over 1 s and 3 over 1.5 s. `fairness --adversary all` had no
overtake in 10,000 pairs for each adversary. Every test filter in `docs/guarantees.md` selected tests of its promise. The table lacked
five promises of the other docs: no false denial, divergence, access, slow leaders, and archive and backup.

The check began before the last fixes. No run on real processes had a wrong answer.

| commit | run | result |
| --- | --- | --- |
| `dc66b26` | 12,000 plain and 3,000 Twins seeds | no violation |
| `dc66b26` | separate machines, 180 s, 13 power losses | a gateway wait of 8.8 s |
| `f6a5b00` | 40,000 plain seeds, 10,000 Twins seeds, 80 for each adversary | bug 12 |
| `f6a5b00` | chaos for 30 minutes, seed 829174946 | 235 faults, longest wait 1.0 s |
| `f6a5b00` | the same with a round trip of 30 ms and 1% loss, seed 1378694689 | 290 faults, 1.9 s |
| `f6a5b00` | the run that failed at `656ace5`, seed 1029250739 | 87 faults, 1.3 s |
| `f6a5b00` | separate machines, honest, 360 s | longest wait 1.6 s |
| `f6a5b00` | the same with a lying operator | a gateway wait of 10.1 s; otherwise 2.0 s |

Two more adversary sweeps were stopped unfinished, without a failure. They were sized for 0.2 CPU-seconds per run, and a run costs about 0.8.

These are all the failures:

| observation | cause |
| --- | --- |
| At `beddb13`, `chaos --seconds 1800 --rate 5000 --groups 2 --rtt-ms 30 --loss-percent 1 --seed 2656210480` failed: an event waited 2,101 ms with a quorum. | [Found later](recovery-after-outages.md). The report does not name the event, and its maxima per second are infinite where an event was refused. Replay alone does not explain it, because the nodes voted 0.47 to 0.89 s after every `crash-all`. The run had 37,187 `Overloaded` refusals at only 5,000 events/s. An untested guess is that shedding after an outage and the SDK's backoff of up to 1 s add the rest. |
| `FairOrder` failed for seed 94024027 at `f6a5b00`. | Bug 12. No request overtook another in real time: B committed at 192 ms, and A was first sent at 230 ms. The invariant is stated in timestamps, so the replica was fixed and the check was kept. With the fix, the seed reaches the same point and A's timestamps exceed the horizon. |
| At `beddb13`, gateway requests waited 2.0, 2.3 and 2.9 s after three gateway restarts in the run's last 90 s. | Mostly replay. fjall had one journal of 84 MB after 88,000 requests, and a start reads all of it. Three starts without load took 1.2 to 1.4 s, all of it CPU time. The longest wait followed a power loss. This is not fixed. Smaller memtables should shorten the journal, and were not tried. |
| At `dc66b26`, eight WebSocket requests waited 8.8 s and then 7.8 s while the gateway was running. | The gateway was paused and then lost power, so no reset reached the client. They completed at the client's timeout of 20 s. Its WebSocket connections then got TCP keepalive, as its REST connections had. |
| At `f6a5b00`, one WebSocket request waited 10.1 s, and 17 requests about 2.0 s. | The gateway lost power 0.1 s after a start, and these waits include the 1.5 s until its next one. The long wait matches the client library's handshake timeout of 10 s, and the client enabled keepalive only after the handshake. |

Two weaknesses of the check remain. Chaos injects nothing while a `wipe` or `rollback` waits for a backfill, which took up to
2 minutes late in a 30-minute run. And the checker counts overtakes by send times without attributing them to faults. Their largest gaps
were 16 s on separate machines and 7.5 s under `crash-all`, which fits restarts of all four nodes but was not traced.

After that check, `flood_keeps_memory_flat_while_orders_commit` failed in 15 of 24 runs. Deleted slots doubled each replica's fetch table
once, at a time that depends on the hash seed. Expiry now rebuilds the table, and 24 of 24 runs pass with the same limit.

## Committed timestamps ahead of every clock

Seed 9798454 failed `Liveness` at `4cd2900`: 48 requests were not sequenced within 2 s. All four nodes lost power, and their
log clocks stepped back from 44.6 to 39.1 s. Block 17, from before the power loss, then committed timestamps of 44.6, 46.2 and 44.6 s.
The horizon stayed at 32.6 s, because it waited one block for the fourth log. Block 18 had the restarted logs' watermarks, so the horizon
rose only to 39.1 s. The replicas logged the requests again, but a log's first timestamp wins, so their fair times stayed 5.5 s ahead.
The fix of bug 12 raised the clocks only to the horizon.

Each committed block now raises the log clock to the fair time of every pending request that three logs hold. Two timestamps reach that time,
so one operator cannot set it. The request's expiry caps it, so that a retired key's timestamp and a later faulty operator's cannot together
move the clock to its maximum. The order and the encoding of the sequencer are unchanged. In the seed, the horizon now reaches 44.7 s 18 ms after the restart.

| option that was not built | reason |
| --- | --- |
| Let a log's smallest timestamp win. | It changes the order that stored histories replay to. |
| Raise the clock to the second largest watermark. | One log's watermark can decrease before another's old segments commit, and a stalled log can publish 0. |
| Raise it to every fair time. | With two timestamps, the fair time is the larger one, which one operator can set. |

The first scripted test passed without the fix, because the SDK signs a request again after it loses its connections.
`request_with_committed_timestamps_is_sequenced_after_the_clocks_step_back` therefore bypasses the SDK, and fails without the fix.
With the fix, 2,000 plain seeds, 500 Twins seeds and 200 shard moves from 9797000 passed. A sweep of 8,000 more was stopped unfinished
after 300 s, without a failure. The cost on real processes was not measured. It is a few comparisons per request that stays pending after a block.

## Two open seeds

At `73f2501`, seeds 12000000 to 12009999 passed, as did 3,000 Twins and 1,000 shard moves. Two of the 100,000 from 13000000 failed.

- **13097320, `Liveness`.** Message loss raised the view timeout of two replicas to its limit of 700 ms, and then the fourth died.
  The third had a timeout of about 200 ms. Twice it timed out before the proposal came, so the view failed only after the others' 700 ms.
  Blocks committed again about 1.9 s after the heal, and one request missed the 2 s bound. This is a fault of the system.
- **13086425, `FairOrder`.** The overtaken request has an invalid signature. One log had committed a timestamp for it that was 13 s ahead,
  restarted with an earlier clock, and logged it again. The merge uses a log's first timestamp, but the checker compared the second.
  So we believe that the checker is wrong here. It is unchanged until someone else has confirmed that.
