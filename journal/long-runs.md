# Long runs, and the commits behind published figures

[docs/testing.md](../docs/testing.md#long-runs) has the commands. This entry records their results.

## Release 0.1.0

All runs are of `beddb13`, built without LTO. Unless stated, real processes ran on one of the 8-vCPU machines of
[the scaling of 0.2.0](scaling-of-0.2.0.md#method-and-limits), which also has a lost site and a lost server at peak load.

| run | result |
| --- | --- |
| `simulate --seeds 95000000..95100000` | no violation |
| `simulate --seeds 95000000..95010000 --twins` | no violation |
| `simulate --seeds 95000000..95000300 --adversary all` | no violation |
| each of the five procedures, once at 2,000 events/s and once with `--rate 20000` | every event certified, no violation; refusals only with two lost disks |

Each run of `chaos --rate 5000 --groups 2` certified every event and had no wrong answer. Each command ran once.
**The second run failed**, because an event waited over 2 s.

| options | faults | longest wait with a quorum | [overtakes](fairness-by-send-times.md#chaos-runs) |
| --- | --- | --- | --- |
| `--seconds 1800 --seed 3338624376` | 232 | 1.0 s | 17,577 |
| `--seconds 1800 --rtt-ms 30 --loss-percent 1 --seed 2656210480` | 284 | **2.1 s** | 6,128 |
| `--seconds 300 --rtt-ms 30 --loss-percent 1 --seed 1029250739` | 86 | 1.4 s | 2,064 |
| `--seconds 300 --faults crash-all --seed 1213924100`, with four groups | 78 | 1.8 s | 9,383 |

`bench --profile peak --rate 10000 --seconds 30 --accounts 3000 --resting-orders 200000 --threads 2 --clients 16`, one
run per fault, certified every event once, with no refusal or violation:

| `--fault` | none | `kill` | `pause` | `partition` | `wipe` |
| --- | --- | --- | --- | --- | --- |
| p99, ms | 12 | 11 | 13 | 14 | 15 |
| max, ms | 26 | 25 | 26 | 32 | 34 |

### On separate machines

Each operator had a 4-vCPU machine that hosted its nodes of two venues, each with two groups and default settings.
The clients shared another, and the gateway had one with 2 vCPUs. Each run lasted 6 minutes, and faults could overlap.

- `qcx-lab load` sent one venue 3,000 events/s through the SDK, and `qcx-lab check` checked the record. The generator was patched to
  save each event's times, and to wait 90 s for progress instead of 30 s, which the longest partition exceeds.
- A client that shares no code with qcx traded on the other venue through the gateway. It sent orders over REST, WebSocket and
  FIX, and cancellations, withdrawals and transfers over REST. That client and its checker are not in the repository.
- In the second run, operator 3 drew one of ten adversaries at each start, among them `forge`, `equivocate`, `reorder` and `censor`.

| | honest | one lying operator |
| --- | --- | --- |
| kills and pauses of 1 to 4 operators or the gateway | 33 | 50 |
| lost disks | 2 | 0 |
| power losses of one operator; all four; the gateway; all five | 2; 2; 3; 2 | 3; 0; 4; 4 |
| partitions | 2-2 for 61 s and 8 s, 1-3 for 15 s | 2-2 twice for 6 s |
| SDK events, all certified; fills | 1,080,002; 48,171 | 1,080,002; 54,438 |
| gateway requests; fills | 88,605; 51,909 | 87,761; 51,884 |
| wrong answers | 0 | 0 |
| overtakes among SDK events | 209 | 2,933 |
| longest wait of an SDK event | 1.88 s | 1.97 s |
| longest wait of a REST or WebSocket request | 1.4 s | **2.9 s** |
| recoveries after which such a request waited over 2 s | 0 of 33 | **3 of 48** |

- Nothing that was sent during a 2-2 partition was certified during it, with a margin of 2 s at each end.
- Each client order ID executed once. Repeating every REST and WebSocket request at the end returned its original outcome.
- The account feeds had no gap, and equalled both a replay from the start and the answers. FIX sessions received every fill.
- Order and book reads never went backwards. The final balances and book equalled those computed from the record.
- All 1,169 sampled receipts passed `qcx verify`, and `qcx audit` counted the clients' number of fills on each operator.
- A wait counts from when three honest nodes, and any gateway on the path, had been started and were not partitioned. The three
  waits over 2 s each followed a restart of the gateway, which then replayed its store's journal. After 88,000 requests, that journal had 84 MB, and
  a start with a warm page cache took 1.2 to 1.4 s on 2 vCPUs.

The power loss drops unsynced buffered writes, such as those of the gateway's store. It keeps `O_DIRECT` writes, which the
write-ahead logs and history use, and tears no block. So only the simulator and unit tests check their fsyncs and torn writes.

## Commits of the figures that were measured for 0.1.0

| figure | commit |
| --- | --- |
| [Scaling](scaling-of-0.1.0.md): scale out | `98038e4` |
| Scaling: least round trip, and a connection per account | `688e1f5`, without LTO |
| Scaling: one operator fails | `57db2a6` to `656ace5`, without LTO |
| Scaling: power loss at all four operators | `74acddb` and `656ace5` |
| Scaling: all other runs | `ce7ef1d` |
| [Threat model](byzantine-defences.md#overtakes-and-races-in-release-010): all adversaries, simulated and on real processes | about `5340d8a` |
| Threat model: overtakes by gap on real processes | `2ea5777` |

Of the 48 runs on real processes, `reorder` and `censor` had five each, `slow-leader`, `equivocate` and `forge` three each, and `race` two.

## Runs before 0.2.0

| run | commit | note |
| --- | --- | --- |
| Both chaos runs, and 100,000 seeds from 9000000 | `8a37e89` | One seed failed. The run with 30 ms failed with [2,848 ms](recovery-after-outages.md#a-chain-that-advanced-as-fast-as-it-expired), and the other waited 1,622 ms. |
| Chaos with 30 ms (seed 2656210480), `bench --fault`, a cell's capacity, twice capacity | about `acb8303`, without LTO | |
| Chaos without delay (seed 670993888), planted bugs, 30 adversary seeds | about `acb8303` | A first attempt at the chaos run was lost with its machine after 3 minutes. |
| 60 adversary seeds from 9400000 | about `b2da752` | The sweep had not ended after 30 minutes. Run singly, 57 passed within 110 s. 9400007 had then simulated 1,283 s, probably while a denial waited for an expiry. 9400025 and 9400052 had simulated under 3 s, and were not examined. |
| Scale out, power loss, and the seeds from 9600000 | `5ea899a` | |
| 100,000 seeds from 9700000 | `4cd2900` | 9798454 fails `Liveness`, also at `5ea899a` but not at `8a37e89`. It was [fixed later](simulator-findings.md#committed-timestamps-ahead-of-every-clock). |

The first round of power losses began the next run before one generator had made its final reads, which also overwrote that generator's next record.

## Release 0.3.0

All runs shared a 32-vCPU machine with builds and other tests.

| run | commit | result |
| --- | --- | --- |
| `simulate`, 110,000 seeds, and 300 with `--adversary all` | `1f6fca4` | no violation |
| `simulate --seeds 950000000..950010000`, also with `--twins` and `--move-shard` | `02ea52a` | no violation |
| `chaos --seconds 1800 --rate 5000 --groups 2 --seed 2271766663` | `02ea52a` | **failed** at [the limit on a node's recovery](bugs/chaos-run-times-out-during-backfill.md) |
| the same, with that limit replaced | `7994a45` | 240 faults and no violation; the longest wait with a quorum was 1.31 s |
| `chaos --seconds 1800 --rate 5000 --groups 2 --seed 2716698133` | `611096d` | **failed** at its second fault, [a damaged owner file](bugs/chaos-run-damages-owner-file.md) |
| `simulate --seeds 0..10000`, also with `--twins` and `--move-shard` | `15f60d0` | no violation |
| `tools/planted-bugs.py` | `8c1ee2d` | all 36 caught; the scripted rejoin no longer catches `empty-disk-votes-at-once`, but five other scenarios do |

A sweep of 10,000 seeds with `--adversary all` needs about 80 CPU-hours, and was stopped after 100 had passed. Some of its processes had grown to 10 GB.

## Seeds 5000000 to 5009999

| code | run | failures | recoveries over 1 s |
| --- | --- | --- | --- |
| `9eec8245` | plain | 3, from [a full-disk refusal that ended late](replica-states.md) | 11 |
| `9eec8245` | `--twins` | 0 | 1, of 1,204 ms |
| `9eec8245` | `--move-shard` | 5: three of that cause, and [two from the groups' clocks](shard-move.md) | 7 |
| `f1dd3403` with the change of `c87b7221` | plain | 0 | 0 |
| `8e16b2c2` | `--move-shard` | 0 | 2, of 1,203 and 1,230 ms |

## An hour with an archive and retention

`qcx-lab soak --profile peak --rate 20000 --accounts 3000 --resting-orders 200000 --threads 2 --clients 16 --set threads.core_count=2 --set replica.history.final_index_page_count=8192`, seed 3036782335: one run of a sealed venue
with one group, in a release build of `8708a280` with the command added. Every 30 s it approved the height of 30 s before, and ran `qcx prune --delete` on each node and its directory archive. That is a twelfth of peak, because other jobs shared the 32 vCPUs and the disk.
All 72,000,196 events were certified, no node exited, and the four final audits passed. The clients kept no record. Without retention, each node would have held about 11 GB.

| minutes | load average | memory, MiB | data directory, MiB | archive, MiB | node CPU, µs per event | p99, ms | intervals with a refusal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 10 | 141 to 179 | 563 | 148 | 423 | 65 | 317 | 0 |
| 10 to 20 | 96 to 198 | 862 | 168 | 579 | 72 | 143 | 2 |
| 20 to 30 | 26 to 165 | 862 | 282 | 397 | 204 | 64 | 0 |
| 30 to 40 | 100 to 311 | 902 | 306 | 294 | 68 | 188 | 2 |
| 40 to 50 | 110 to 336 | 901 | 309 | 324 | 81 | 166 | 5 |
| 50 to 60 | 98 to 336 | 903 | 304 | 337 | 74 | 436 | 7 |

Sizes are the maximum of any node and sample. CPU time, of all four nodes, and p99 are the medians of 20 intervals.

- **Disk use was flat in the second half, and so was memory.** Memory rose to 563 MiB while the state grew from 7 to 15 MB, and to 862 during one minute with refusals. A node keeps freed pages, so the figure is a high-water mark.
- **The run says nothing about p99**, which followed the other jobs. It was 13 to 185 ms per interval while the load average was below 75. Two operators refused 2.3% of the events at least once, all but one interval's at a load average of 160 or more.
- CPU time per event did not grow with age. It tripled while the machine was less busy, because the blocks were then smaller.

It found three bugs. The run was not repeated after the fixes.

| bug | result |
| --- | --- |
| `qcx prune` ignored archived index files below the default final size. | Fixed. From minute 17 on, a script deleted them in this run, which is the drop in the archive. |
| An index file below the final size, between two final ones, is never merged or archived. Two stayed in the data directory, with 55 MiB. With the defaults, that takes a period of blocks with few events. | `qcx prune --delete` now takes them. That they are not archived is a known issue. |
| The nodes logged 32,000 failed lookups. A search passes over the files whose filters exclude its key, and an error of a pruned file was attributed to the height at which the step began. So a running node answered `unavailable` instead of `pruned`. | Fixed: the step returns its progress first. The earlier tests restarted the nodes after each prune. |

## A wiped disk after 50 million events

    qcx-lab bench --profile peak --seconds 208 --fault wipe --fault-at-seconds 192 --kill-after-seconds 10

It needs about 30 GB, because each of the four histories has 7 GB. A trial with `--rate 20000 --resting-orders 200000 --accounts 3000`, a wipe after 12 s and a load average of 150 refused nothing.
The wiped node voted after 2.6 s, and the longest wait was 794 ms.

**At full size, the longest wait was 179 ms, against the limit of 2 s.** That is one run of `fa1eeb3e` on a 32-vCPU machine, beside a compiler at idle priority. All 52,000,188 events were certified, none was refused, and the check found no violation.
The wiped node voted after 6.4 s, and another operator was killed 10 s after the wipe. From the wipe on, the longest wait was 160 ms, and a node used at most 2,020 MiB.
The p99 of the whole run was 81 ms, although that of most seconds was 9 to 19: a few seconds before the fault had waits of about 100 ms, mostly before the commit. Their cause was not traced.
