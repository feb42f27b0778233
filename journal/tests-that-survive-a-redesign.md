# Tests that survive a redesign

## The problem

The log, execution, admission and batching were about to change, and much of the suite would have passed whatever those changes broke.

- Nineteen seeds that once found bugs asserted only that their run passes. Any change of timing, or of the genesis file, draws another run.
  Two of them had already been seen to pass with their fixes disabled. To keep the others, the simulator stayed on rules version 3, which no new venue uses.
- The gateway's 14 expected failures used Node's `todo`, which accepts a pass, a failure and a broken setup.
- The test of the 2 s bound on real processes passed if one of ten attempts did.
- No check saw the cost of a change. The fixes of 0.3.0 had raised the median latency by 70 to 110% at light load.
- The planted bugs are text patches, and nothing noticed if one stopped matching.
- The stored data of the releases held one resting order and 15 fills. The two directories named 0.3.0 came from commits before that release.

## Seeds

The history of the list maps the 19 seeds to 14 bugs.

| seeds | bug | path | scenario |
| --- | --- | --- | --- |
| 639, 712 | history's last block is not committed | `HistoryTailCommitted` | `history_is_committed_after_a_restart_without_any_peer` |
| the same | a step of time expires an order silently | `ClocksSampledWhileWaiting` | `admitted_order_that_a_step_expires_is_retried_promptly` |
| 26657 | a dead node's clock sample counts | `StaleClockSampleIgnored` | `dead_nodes_clock_sample_does_not_hold_back_shard_time` |
| 35702, 36886 | a leader with an unproven root idles | `UnprovenRootNeedsView` | `leader_proposes_after_a_power_loss_until_its_peers_commit_its_root` |
| 97862 | a committed request gets no third timestamp | `CommittedRequestFetched` | `replica_timestamps_a_committed_request_that_it_missed_in_a_partition` |
| 303, 1099, 1961, 2391, 2669 | a switch of 0 ms fires after its request | the SDK's count of requests | `switch_of_0_ms_spares_a_later_order_of_its_request` |
| the same | an expiry check ends before the deadline | `ExpiryCheckExtended` | `expiry_check_of_a_denied_retry_outlasts_a_stall` |
| 5010217, 5061277 | a read waits for a wrong clock estimate | `ReadTimeoutCapped` | `expiry_check_is_repeated_after_a_restart_with_earlier_clocks` |
| 7117776 | a leader cannot vote for its own block | `LeaderOmitsMissingRequests` | `leader_proposes_only_requests_that_it_holds_after_a_failed_view` |
| 8106527 | the SDK signs during an outage | `SigningWaitsForSession` | `client_signs_nothing_while_all_nodes_are_down` |
| 8109899 | a voter waits for an expired request | `VoterSkipsExpiredRequest` | `voters_need_no_request_that_the_uncommitted_parent_expires` |
| 94024027 | the log clock stays below the horizon | `ClockRaisedToHorizon` | `timestamps_exceed_the_committed_horizon_after_a_restart_with_earlier_clocks` |
| 9798454 | it stays below a fair time | `ClockRaisedToFairTime` | `request_with_committed_timestamps_is_sequenced_after_the_clocks_step_back` |
| 930009711 | it stays below a written block | `ClockRaisedToWrittenBlock` | `restarted_logs_pass_the_time_of_a_block_without_a_known_qc` |

| option | verdict |
| --- | --- |
| Store each seed's faults as a script. | The same faults meet other states after a change of timing. Not built. |
| Search seeds until one reaches the branch. | It repairs itself, but reaching a branch rarely makes its absence visible. Of 1,500 seeds, 2 reached `ReadTimeoutCapped` and 92 `LeaderOmitsMissingRequests`. Kept as a second check: the random sweep must reach every other path. |
| Log lines as marks. | A test would match text, and would need a subscriber in each thread. Not built. |
| Fields in the stages' status. | Each needs plumbing through a report, and the status is public. Not built. |
| An enum with counters per thread. | Chosen. A mark is one line, and costs a branch. It is compiled into every build, so the tested code is the shipped code. |

The marks paid off at once. The first scenario for the unproven root gave only one replica the order votes. It passed every check, but never reached the branch,
because the next leader proposes when it forms the QC, before any order vote arrives. The situation needs a restart.

A mark shows that a branch ran, but not that it mattered. Nine new planted bugs therefore undo fixes of this table, and all 45 bugs were caught.
The scenarios caught seven of the nine. The other two reach their branch but pass without the fix, and only their unit tests fail:
the unproven root, where a second scenario also ran identically with and without the fix, and the capped read timeout.
The horizon has no planted bug, because three rules now raise the clock to it.

Changing the default rules redrew every run, and so was a rehearsal of a redesign. Four tests noticed:

- Two expected failures on slow links passed at their one seed, although both bugs are open. Each showed at the second seed, so such a test now tries up to 16.
- The late commit after a stall did not occur at its seed, with a longer stall. Its test now requires it in one of 16.
- The controls' workload replaced no owner key. From version 4, an account's first replacement needs a condition. Adding the condition failed `Authorization`,
  because records omit conditions and both checkers replay records. Half of those runs therefore start under version 3.

## Costs

A time limit on a shared machine is either flaky or too loose. Counts are neither. These are per event, for four nodes together:

| load | fsyncs | peer messages | peer bytes | client messages | allocations | simulated median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| one order every 50 ms | 32.5 | 116 | 25,923 | 12.8 | 2,265 | 5.5 |
| 5,000 single orders a second | 1.35 | 10.8 | 3,008 | 7.8 | 257 | 6.3 |
| 100,000 a second, 25 per request | 0.069 | 0.54 | 136 | 0.33 | 14.9 | 6.3 |

Two builds gave equal counts of fsyncs and messages, and allocations within 0.1%. The limits are about 15% higher. A value below half of its limit also fails, which
catches a dead counter. Counting all allocations of the thread would have included the checkers and the clients, so the simulator lets a test wrap each run of a stage.
The simulator charges no CPU time, so these limits do not replace the benchmarks.

## Stored data

One script now drives the programs of any release through the same venue, and stores their answers. A later build must give at least the same members with the same values,
including each outcome's height, time and state root. We ran it with all three releases. Most of a venue is the same history on four nodes, which gzip's window cannot
see: 2.8 MB against 0.76 MB with xz. No error was found in the product.

## Ports

`qcx cluster up` locks its ports only until it exits. A concurrent test could then take the ports of a node that another had stopped. We found this by reading, and estimate
it at a few percent of CI runs, from 27,000 candidate ports and about a hundred overlaps. The JavaScript and Python harnesses now hold the locks, as the Rust one did.
