# Restarting within the liveness bound

When the quorum needed a restarted node, 26 of 122 recoveries took over 2 s. One node that replayed 3,350,000
events of the peak took 16.5 s. It verified every signature, computed every header and loaded its checkpoint
mostly on one thread. Chaos runs hid this with a checkpoint interval of 50,000, and did not fail on a long wait.

Cell runs use four 8-vCPU servers and two generators at peak. Nodes get SIGKILL, and their files are dropped
from the page cache. The builds have no LTO, and other changes landed between them. Servers lost up to 1.4 cores to
steal time.

## Verdicts

| option | result |
| --- | --- |
| Execute as if all were valid, and compare with the certified header | Not built. A wrong guess needs a rollback, and a liar can force one per block. |
| Store the verdicts without a commitment | Not built. A backfilled record would carry a peer's word. |
| `requests_digest` inverts the digest of each invalid request, and the record lists them (chosen) | The certificate authenticates the list. A batch without invalid requests has the same header as before. |

A peer sends the certificates before each chain reply from its history. Execution skips verification if two operators
signed a header by which all requests are valid. A wiped node verified 2 to 6 signatures for over 1,300,000 events.
A fetched block with an invalid request is still verified in full.

## Steps

| change | effect |
| --- | --- |
| Stored verdicts, no leaves or per-block roots, one job per shard for a run of blocks, parallel decoding | 16.5 s to 3.3 s with a cold page cache and 2.3 to 2.5 s with a warm one, on a busy machine. The parts were not measured alone. |
| One request for several shards (made for other reasons) | 3,500,000 events replayed in 1.9 s on a server. |
| A run ends at 16,384 requests, so ordering is not idle meanwhile | 1,430,000 events, alternating: 1.00, 1.02, 1.03 s against 0.89, 0.99, 0.92 s. |
| A checkpoint interval of 2,000,000 instead of 4,000,000 | Halves the longest replay. The peak now has a checkpoint every 8 s, and each raises the p99 of its second. |
| At most 8,000 blocks between checkpoints | See the chaos runs. |
| Backlog limits that start at an eighth | After all four restarted, nodes served after 2.8 to 3.3 s without it and 1.3 to 1.7 s with it, in two runs each. |

The restart of 0.9 s uses 5 s of CPU time, so eight vCPUs could take 0.6 s. The checkpoint takes 0.3 s of it. Zeroing new pages is
17% of the profile, and most of the remainder is matching. Voting before execution has caught up was not built:
ordering is at most 200,000 events ahead, and a receipt needs the execution anyway.

The faster restart exposed a stall. All four nodes voted after 0.7 s and admitted different parts of the clients'
queues, 238,000 requests in all. Every view then timed out for over 25 s. [Probes](fetch-retransmission.md) for repeated fetches
ended that. The first commit still took 1.6 s, until the limits started low.

An interval of 1,000,000 gave 1.5, 1.8 and 1.8 s at its longest replay, against 1.5 to 2.4 s. It doubles the checkpoints again,
and the slowest event still took 3.1 s while the clients' queues drained, so it did not become the default.

## Chaos runs

`chaos --rate 5000 --seconds 300` with all four nodes on eight vCPUs, so a node has no worker threads. Longest wait
with a quorum, in ms:

| version | `--faults crash-all --seed 11` | all faults |
| --- | --- | --- |
| before, with the default interval | 5,863 | |
| interval of 2,000,000 | 2,519 | 3,142 |
| also at most 8,000 blocks | 1,932 | 1,394 (same seed), 1,590, 1,386 |

The block limit came from the guess that small blocks are expensive. A profile showed no such cost, only
serial replay. The limit probably helps because it shortens the interval under a light load. The wait includes the SDK's backoff
of up to 1 s.

## An empty disk

Seconds until the node served, one run each:

| case | before | after | on a contended host |
| --- | --- | --- | --- |
| `catch-up`, one machine | 6.8 | 3.6, 2.9, 3.6 | 7.5 |
| `peak`, one machine | over 24 | 5.3, 5.8 | 14, and once not within 14 |
| `peak`, one cell | 50 | 2.9, 5.1, 4.4 | |

A rejoining node no longer fetches blocks during its first download. That was not measured alone. With `threads.cpus`,
the checkpoint thread has idle priority, and a download took 3 s instead of 0.4 on a saturated machine.

The p99 of some seconds still exceeds twice the healthy one. For `catch-up` it was 29 ms in the second of the wipe and 43 in
that of the next kill, against 6. On tmpfs without the second kill, it was 26 and then at most 7, against 4. For `peak` it
reached 120 on the shared disk and 36 on tmpfs, against 11 to 35. So the kills and the shared disk cause most of it.
On a cell it reached 128, 163 and 1,160 against 35 to 81. In the last run, a remaining server lost 1.4 cores to steal time.

## A checkpoint every three seconds

The limits of 2,000,000 events and 8,000 blocks still [failed under a light load](simulator-findings.md#the-check-of-656ace5).
Any count assumes a machine's speed. Time does not: a server replayed about seven times faster than the peak that it sustained.

| option | verdict |
| --- | --- |
| An interval in proportion to the state | Not built. A large state loads slowly, so it has less time for replay, not more. |
| Different heights on each replica, so that a quorum is never copying pages | Not built. A download needs two signatures of one height. |
| At least 3 s, and a cost of 100,000 that sums blocks, requests and events | Chosen. The failing run waited 1.1, 1.2, 1.3 and 1.6 s instead of 2.9 to 3.7 s. |

One build on one cell at peak, alternating. An interval of 2,400,000 gives the former period of 8 s. All four nodes were killed
1.3 s into the write of a checkpoint, and restarted at once. No answer was wrong.

| | every 3 s | every 8 s |
| --- | --- | --- |
| the slowest node served after, s | 1.21, 1.22, 1.16 | 1.98, 2.49, 1.76 |
| slowest event, s | 2.6, 2.7, 2.4 | 3.6, 3.9, 3.3 |
| median p50 of the 18 healthy seconds, ms | 27.3, 27.4, 31.5 | 24.9, 26.6, 24.8 |
| median p99 of those seconds, ms | 41, 39, 50 | 40, 39, 38 |
| worst p99 of those seconds, ms | 74, 69, 74 | 91, 50, 43 |
| cores lost to steal time, all servers | 1.5, 1.3, 1.3 | 1.5, 0.9, 0.6 |

So the latency is probably a little worse, although steal time favoured the second column. On one 32-vCPU machine, two alternating pairs had
a p99 of 20.8 and 22.9 ms against 25.2 and 16.4, and a p50 of 9.2 and 9.8 against 9.4 and 7.3. The liveness bound decided.

One shard of 2,000,000 orders restarted in 1.11, 1.10 and 1.11 s with this rule. Validating and indexing it on several threads
gave 0.91, 0.93 and 1.03 s. On a busy machine, its load took 0.9 to 1.6 s against 2.0 s or more. The first version looked up each
order's level without prefetching, which became a quarter of the profile. Sorting the orders by level removed that.
Parallel opening of groups, parallel reads of chunks and the earlier sealing of segments were not measured alone.

## Latency during a rejoin

`bench --profile peak --fault wipe` on one machine had a p99 of 43 ms against 16. The guess was that serving the blocks slowed the
peers. A profile showed only about 0.1 more cores on the one peer that was examined. The causes that were changed:

| cause | evidence | change |
| --- | --- | --- |
| Each client signed all its logins when the node came back. | A largest send lag of 30 to 42 ms in four runs, and 11 and 17 ms afterwards. | They take 250 ms while three other sessions are open. |
| The node led views while it lacked the pending requests and had a backlog. | A p99 of 51, 119 and 63 ms in the second in which it began to vote, and 16 to 31 ms afterwards. | It asks not to lead until execution has kept up for 500 ms. |
| Backfill took 0.35 cores from the catch-up. | The profile. The change was not measured alone. | New batches count towards its rate. |
| A second checkpoint was downloaded right after the first. | With one shard, it took 1.7 s to skip 3 s of light load. | Blocks get 1.5 s to halve the lag. With no second download at all, a rejoin at peak took 8.6 s. |

Three runs of 15 s then had a p99 of 20, 25 and 22 ms, with about 16 before the fault. Idle polling and a shorter view timeout landed
in between. With `--profile catch-up --kill-after-recovery`, only the seconds of the two kills still exceed twice the healthy 7 ms.
They had 28 to 62 ms in two runs, and 25 and 212 ms on an earlier build.

A replica that resumes after 3 s at peak saturates its six vCPUs for 1.2 s: execution takes 2.8, and the frontends 1.8. Untried:
sending no receipts, and computing no state roots, for blocks that arrive with a certificate.

## Open

- After all four restarted on a cell, the p99 stayed near 70 ms instead of 40 for the remaining 10 s, with either interval.
- With one node dead and another restarted at peak, 66,000 to 106,000 of 4,500,000 events overtook one that was sent up to 2.8 s
  earlier. The likely cause, not traced, is that the SDK retries all requests when a third session opens.

## Six seconds were too long

A later change let a large state skip every second checkpoint, to save CPU time. After a power loss of all four nodes at peak, one of three runs then
replayed 1,980 blocks, and served only after 2.6 to 2.8 s. A checkpoint is now skipped only below a replay cost of 500,000. On other machines, three nodes then
served after 1.4, 1.9 and 2.3 s. So the gain is not established by these runs, and the bound is still missed at times.

## Restart times up to 0.3.0

| case | seconds from the start until the node serves |
| --- | --- |
| peak, all four lose power; the third node, which completes the quorum | 1.4, 1.9, 2.3 |
| 5,000 events/s with a round trip of 30 ms, all four restart on one 8-vCPU machine | 0.4 to 0.9 in 29 restarts |
| one shard of 2,000,000 orders, until the end of its replay, without peers (0.1.0) | 0.9, 0.9, 1.0 |
| peak, an empty disk, on one 32-vCPU machine (0.1.0) | 4.9, 6.5 |

The first row is from four [8-vCPU servers](scaling-of-0.2.0.md#power-loss-at-all-four-operators) with a cold page cache.
