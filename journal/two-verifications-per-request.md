# Two verifications per request, also in a burst

## Problem

Two verifications per request are the least that tolerates one liar. Without AVX-512, the replicas did 4.3 to 5.0 on `retail` and 3.6 to 4.7 on `crash`, and refused orders at the mean rate.
[An earlier entry](verification-batches.md#a-burst-overloads-one-pair) had inferred this without a count. The causes:

- The wait for attestations started at the commit and ended after at most 20 ms. In a backlog of jobs, every block was overdue, so all four replicas verified it.
- A replica's queued job for the same requests still ran afterwards, which is the fifth verification.
- Those late jobs were urgent, so they delayed the attestations of later blocks. The overload sustained itself.
- One pair verified everything for 34 ms. The other pair was idle, and could not tell a busy verifier from a faulty one.

## Design

No message, stored format or result changes. A verdict is still the replica's own, two peers' attestations, or two signed headers.

1. **The digest selects the verifiers**, and ranks the other two replicas. All four have equal shares of every burst and of every key's requests, so a replica's own backlog predicts its peers'.
2. **Execution knows which requests are in this replica's queued jobs**, and never verifies those again. The wait for the peers starts when the block's own share is finished.
   That condition is local, so no peer can prolong it. Ordering sends the notice directly to execution, so that it precedes the commit.
3. **The wait** is twice the cost of the missing verdicts, as before. It grows to the latency of the replica's latest job, up to 16 times that cost, and to the time that the block waited for its own share. The limit is 50 ms.
4. **Late verdicts are attested.** The replica of the third rank verifies first, and the fourth waits as long again for its attestation.
   A selected verifier that read a request only after the commit verifies it at once.
5. **A job is cancelled** if all of its requests have executed before it starts. Each of its entries in the verdict table holds a reference to one token, and the job holds a weak one.
   So a slow replica executes with its peers' attestations, and its queue drains without work.
6. **The table's sweep follows consensus time**, up to 10 s, so that a backlog or a stall [keeps its verdicts](bugs/verification-verdicts-lost-in-a-stall.md).

## Results

Full size, unsealed, on a 32-vCPU Zen 3 without AVX-512: three alternating runs against `2d5d1259`, each with a new seed, and no wrong answer. `retail` ran for 6 s, `crash` for 8, and `peak` for 4 with 500,000 resting orders.
Steal time was below 3%, except for 8% in the first `retail` run before. The runs predate the change for unpaced groups that is described below.

| | p99 in ms | refused, % | verifications per request | nodes' µs per event |
| --- | --- | --- | --- | --- |
| `retail`, before | refusals, 854, 1,566 | 17.5, 0, 0.3 | 4.96, 4.26, 4.36 | 147, 106, 114 |
| `retail`, after | 284, 297, 352 | 0 | 2.05, 2.04, 2.05 | 88, 89, 88 |
| `crash`, before | 1,342, 1,972, 1,897 | 0.7, 0.8, 0.8 | 3.60, 4.68, 4.69 | 70, 71, 71 |
| `crash`, after | 325, 367, 424 | 0 | 2.10, 2.07, 2.21 | 61, 62, 61 |
| `peak`, before | 14.8, 13.0, 13.4 | 0 | 2.01 to 2.02 | 53, 51, 52 |
| `peak`, after | 13.0, 13.0, **19.9** | 0 | 2.01 to 2.02 | 50, 53, 50 |

The median of `peak` was 6.1 to 6.7 ms against 6.6 to 8.4. We did not trace its one worse p99. `listing`, sealed traffic and processors with AVX-512 were not timed for this change alone.

### Each part

One build with switches ran `crash` at 30,000 events/s with the AVX2 verifier, on 8 cores that other work saturated. Only the counts are meaningful, and each is one run.

| | verifications per request |
| --- | --- |
| all parts | 2.26 |
| a pair for each 34 ms instead of part 1 | 2.53 |
| without parts 2 and 5, and without the immediate verification of part 4 | 4.78 |
| a wait that ignores the latency of the latest job | 2.39 |
| late verdicts are not attested, and the ranks do not take turns | 2.40, 2.47 |
| all of those removed, and at most 20 ms | 4.57, 4.81 |

So part 2 is nearly the whole gain. The differences of the others are of about the size of the noise.

### Faults

Single runs on another Zen 3 guest, whose healthy p99 was higher. `retail` ran for 5 s with 300,000 resting orders. Steal time was at most 4.3%, and no run had a wrong answer.

| | p99 in ms | refused, % | verifications per request | nodes' µs per event |
| --- | --- | --- | --- | --- |
| `retail`, healthy | 535 | 0 | 2.11 | 91 |
| one operator killed; paused | 341; 483 | 0 | 1.9, without that operator's | 83; 87 |
| one operator verifies, and withholds all attestations | 876 | 0 | 2.81, with its own | 102 |
| four groups | 3,068 | 0.08 | 2.17 | 129 |
| two nodes of 0.4.0 | refusals | 3.8 | not counted | 138 |
| `crash`, one operator withholds | 705, against 425 to 758 in the healthy runs below, which had more steal time | 0 | 2.85 | 73 |

Four groups overload this machine at 2.17 verifications, and we have no run before the change to compare.

## Costs

- **0.4.0 selects by expiry.** With two nodes of each release, a quarter of the requests have fewer than two verifiers, and the old nodes still repeat the work of a backlog. That group was about as overloaded as four nodes of 0.4.0.
  A switch-over would have kept the old selection until the last upgrade, at the price of a second selection and of a moment in which replicas disagree.
- A withholding operator now affects every block. Its half of the requests waits up to 50 ms for the third rank, and up to 100 ms if that fails too.
- A block waits for the replica's own share behind the jobs of other groups. Before, it could overtake them after 20 ms, by repeating the work.
- Four replicas attest each batch instead of two. That first raised the peer messages of an unpaced group above the limits of `--test costs`: 12.98 per event against 12.4.
  Such a group started a batch every millisecond and with each vote. The timer now counts 2 ms from the latest batch, which gives 10.1, and 11.4 when sealed. With 1 ms it was 11.0 and 12.44.

## Options that were not kept

| option | result |
| --- | --- |
| Select by key, and rotate every 2 ms for a hot key, so that a batch has more repeated keys | `retail` took 83 and 92 µs against 82 and 94, and `crash` 64 and 65 against 62. No gain. |
| Jobs of up to 20 ms instead of 8, and three times as long for a given backlog | `retail` took 82 and 90 µs against 82 and 94, and `crash` 62 and 64 against 62. The p99 was better in one pair and worse in two. We had expected 5 µs less. |
| A job without work that marks the end of the pool's queue | Not built. It shows when earlier jobs start, not when they finish. |
| Cancel a job once consensus time has passed its start | Not built. A clock offset or a backlog in ordering would cancel useful jobs. |
| A message that says that a replica has finished its share | Not built. It would end useless waits, for one more message per block and replica. |
| Exclude a peer whose attestations are often late | Not built. It would save the wait for a withholding operator, but a briefly slow one would raise the others' load by a third. |
| Verify relayed requests in jobs | Not built. With the counts above, they are at most 0.2 per request. |

The measured options had 1 to 15% steal time, and two runs each.

**A wrong guess:** the fourth rank first recomputed its wait from the verdicts that were still missing. Its own late job lowered that count, so it became due before the third rank had attested.
The count tests showed it, with 1,666 verifications instead of 1,440 beside a slow replica. Its deadline is now fixed when the block becomes overdue.

## What remains

Without AVX-512, two verifications take about 40 of the nodes' 88 µs per event on `retail`, by the library's 20 µs each. With the SDK's 27, that is 29 of 32 vCPUs, so a burst drains slowly, and the median is near 100 ms.
No library that we measured is faster on AVX2, so less needs fewer signatures or more cores.
