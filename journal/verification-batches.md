# Larger verification batches, and cached keys

## Problem

On `retail`, curve arithmetic was 21 to 26% of the nodes' samples, and no other cause reached 7%. The AVX-512 paths were in use.
Each of the four replicas verified a random half of a round's requests: about 220 signatures on `retail`, and 40 on `peak`.

We first guessed that saturation doubles this work, because execution verifies whatever is not attested in time. **That was mostly wrong.**
A node's counters in three saturated runs, beside the half of the admitted requests that it had to verify:

| admitted | verified late by execution | fetched from a peer, and mostly verified |
| --- | --- | --- |
| 266,000 | 9,500 | 10,000 |
| 517,000 | 450 | 19,600 |
| 275,000, with a third of the events refused | 19,400 | 33,100 |

So the excess is 8 to 15%, and 40% once the nodes refuse different requests. Both paths stay as they are.

## The cost by batch size

µs per signature with distinct keys, the minimum of 40 rounds, on a Zen 5 guest with a steal time of 30 to 50%. Only the ratios within a row are
meaningful: other runs were up to twice as slow.

| library | 32 | 64 | 128 | 224 | 448 | 640 | 1,024 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| IFMA | 9.4 | 8.5 | 8.1 | 7.9 | 6.4 | 6.0 | 5.5 | 5.0 |
| IFMA, second run | 11.6 | 10.5 | 10.0 | 9.3 | 8.2 | 7.7 | 7.1 | 6.6 |
| AVX2 | 31.8 | | | 30.7 | | | | |
| AVX2 with decompressed keys | 25.1 | | | 23.8 | | | | |

[An earlier entry](signature-cost.md) compared only 32 with 256, and concluded that larger batches gain little. The library changes to Pippenger's
method at 192 signatures, and the cost falls from there on.

## Options

| option | result |
| --- | --- |
| One pair of replicas verifies all requests whose expiry is in one period of 34 ms (chosen) | The batches double without a further wait: 12 to 18% less on `retail` and 10% on `peak`, by the table. There are half as many jobs and attestation messages, and a block waits for two verifiers instead of four. |
| A batch limit that follows the 80th percentile of the recent sizes, from 128 to 640 (chosen) | A doubled batch would otherwise double the time that a burst waits for its verdicts. Not timed alone. |
| A cache of decompressed keys for AVX2 (chosen) | 21 to 22% less, by the table. It is direct-mapped, and no thread waits for a slot. |
| [Longer rounds](round-length.md) (chosen) | They enlarge the batches again. |
| Select the pair by account, so that a batch has more repeated keys | Not built. 30,000 equally busy accounts repeat almost no key within a round. |
| Cached keys for IFMA | The library's batch accepts only key bytes. Decompressing the keys is about 8% of its time. |
| Fat LTO with one codegen unit | Both IFMA rows are of that build. Thin LTO gave 8.4 and 10.1 at 224, which is within the noise. |
| Batches above 640 | Not built. They save up to 9% more, but one job would take over 5 ms. |

## Costs

- A client chooses its verifiers through `expires_at`. It could do that before, by signing six times. The worst case is that two replicas verify
  everything, which is also the case with two unresponsive peers.
- A replica that withholds attestations now affects half of the blocks completely instead of a third of each block's requests. The wait per
  request is unchanged with IFMA.
- Replicas of 0.3.0 select other verifiers. While a group runs both releases, execution verifies the requests that lack two attestations.

## Processors without AVX-512

A job of 640 signatures takes 3 ms with IFMA, but 12 to 17 ms with AVX2. Execution waited 10 µs per missing verdict on both, which is half of the AVX2 cost.
So it began to verify requests whose verifier, sometimes the replica itself, had not finished. Selecting one pair per period made that worse, because a whole block then lacks its verdicts.
We inferred this from the workers' 85 to 100 µs per event, and did not count it. Both values now follow one estimate per processor: a job takes 3.2 ms, and the wait is twice the cost, up to
20 ms as before. The node passes the estimate as a setting, so that a simulation does not depend on its host.

That change alone, in three alternating runs of `retail` at 150,000 events/s with 500,000 resting orders, on a quiet 32-vCPU Zen 3:

| | µs per event, workers | all threads | p50 in ms | p99 in ms |
| --- | --- | --- | --- | --- |
| before | 96 to 98 | 143 to 146 | 49 to 54 | 88 to 104 |
| after | 72 to 74 | 125 to 126 | 19 to 24 | 43 to 60 |

So our first guess was right for this processor, although the counters of another had refuted it.

## Verdicts before the commit

The large batches cost more latency than we had seen. In `listing` on the Xeon, the first replica had executed a block 3.1 ms after its commit, and the third after 5.0. A trace showed four waits:

- A round's requests were verified only after its seal, in jobs of up to 640 signatures, which is 5 ms on a busy machine.
- An attestation that missed the order vote's packet waited up to 2 ms for another.
- A waiting block looked for attestations every 250 µs.
- A block often held a few requests that a verifier had read just after its own seal. A replica verified some after the commit in 6% of the blocks on the Zen 3, and in a third on the loaded Xeon.

Now a batch takes about a third of a round, and starts as soon as it is full. That replaces the 80th percentile. The remainder starts with the seal, and the requests that follow it with the vote.
An attestation waits at most 700 µs, and wakes execution if a committed block is unexecuted. Overdue requests are verified in up to four jobs, before later batches.

Execution hop in ms, for the fastest 99% and the slowest 1%, by [the method of these changes](remaining-latency.md#method). Both builds had jobs of 192 events, and each cell is one run.

| | before | after | p50, before and after | CPU in µs per event |
| --- | --- | --- | --- | --- |
| `peak`, all signatures with AVX2 | 2.2, 5.2 | 1.4, 2.8 | 7.5, 6.7 | 48.1, 48.4 |
| `listing` | 5.7, 19.3 | 3.7, 22.3 | 14.9, 12.1 | 59.6, 57.3 |
| `retail` | 6.9, 9.2 | 3.9, 4.8 | 27.5, 22.4 | 71.4, 69.7 |
| `timers` | 3.5, 10.6 | 2.6, 8.0 | 13.5, 12.2 | 47.7, 47.3 |

The wait for verdicts is now 0.03 ms on `peak`, and 0.5 on `retail`. The smaller batches cost no CPU time here, but AVX2 gains little from large ones. With IFMA, the table above predicts up to a fifth more verification time on `retail`.

| variant, on `peak` | result |
| --- | --- |
| No batch at the vote | The execution hop rose from 1.5 to 1.7 ms. |
| No batch at the seal | 1.6 ms, and about 0.5 µs less. On the Xeon, the job would end only 0.25 ms before the commit. |
| Attestations wait 300 µs | No gain against 2 ms. A log write takes longer, so they probably needed packets of their own. |
| Every attestation wakes execution (`64510312`) | 2% more CPU time within one run on the saturated Xeon, and far more wake-ups with many groups. |
| A pair of verifiers for 4 ms instead of 34, so that all four share a burst | The p99 of `retail` was 45 ms against 53, and that of `timers` 47 against 46, in one run each. `peak` took 0.8 µs more. Not kept; separate machines may gain more. |

## Batches that follow the backlog

`retail` uses about 85% of the shared machine, so a burst drains through the remaining 15%, and 3% more CPU time raises the p99 by about 40%. In a profile with AVX-512, an event took 99 µs in the nodes and the generator together.
Curve arithmetic in the verifiers was the largest part, with 15 µs, and no other function of a node had 2.5. A batch had at most 370 signatures even when 10,000 requests were waiting, and each round had two smaller ones.

| signatures per batch | 64 | 128 | 256 | 371 | 640 | 1,024 | 1,600 | 2,048 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| µs each, minimum of 25, on a loaded Xeon | 10.0 | 8.9 | 8.3 | 7.6 | 7.0 | 6.4 | 6.0 | 5.9 | 5.6 |

The pool holds the uncommitted requests, so its size measures how long a commit takes. A job may now take 2.4 µs per pooled request, up to 8 ms. While that exceeds a third of a round, the remainder waits up to 8 ms for the vote instead of starting with the seal.
The first version had no such limit. It held the attestations during a stall, and four simulations of a partition on slow links failed. The runs below predate the limit.
A calm pool changes nothing, and a backlog makes each request cheaper. The rule is a duration, so it needs no value per processor.

**The wrong guesses** were the signing threads and the share of a round. With the signers off, the p99 was 209 and 75 ms, with a share of 0.7 it was 268 and 109, and with neither change 87 to 170.
The apparent regression since `ecbc5e24` was sealing, which adds about 8 µs, and the host: that build itself had 42 to 78 ms in the same series.

All runs below are sealed, last 4 s, and have 300,000 resting orders. The variants of one build alternated on a quiet 32-vCPU Zen 3. Rows marked * imitate AVX-512 by verifying about 30% of each batch, scaled by the table above, and check no answers,
so they are comparisons and not figures of the product. Cells are the p99 of each run in ms, and the nodes' µs per event.

| | before | 1.2 µs per request | 2.4 µs (chosen) |
| --- | --- | --- | --- |
| `retail` at 215,000/s* | 123, 77, 83, 67, 65, 77; 81 to 86 | 65, 67, 71, 60, 64, 48; 79 to 81 | with rounds of 7.4 ms and 6 jobs: 65, 57, 69, 54, 58, 51; 75 to 78 |
| `listing`* | 76, 51, 47; 60 to 62 | 57, 43, 45; 60 | 41, 44, 46; 59 |
| `timers`* | 54, 50, 47; 51 to 53 | 101, 47, 47; 49 to 51 | 50, 49, 47; 49 to 52 |
| `peak`* | 13.7, 12.3, 13.4; 44 to 47 | 11.6, 13.3, 12.4; 45 to 46 | 12.1, 12.4, 13.9; 45 to 46 |
| `retail` at 150,000/s | 289, 103, 89; 135 to 143 | 135, 64, 60; 129 to 130 | 157, 65, 60; 125 to 130 |
| `timers` | 87, 74, 73; 63 to 64 | 63, 58, 61; 59 to 61 | 54, 63, 80; 57 to 58 |
| `peak` | 27, 14.1, 13.3; 49 to 54 | 17.8, 14.4, 13.4; 49 to 54 | 19.9, 13.6, 13.0; 48 to 55 |

On the Xeon, with other load, `retail` took 57, 57, 61 and 63 µs per event against 65, 62, 67 and 67 before, and 0.3.0 took 55, 62 and 61. Those latencies were noise.

| also tried, on `retail`* | result |
| --- | --- |
| At most 6 execution jobs per block instead of 24 | A p99 of 52 to 72 ms against 48 to 71, and at most 1 µs less. |
| Rounds of 7.4 ms instead of 5.3, at 235,000/s | 2 µs less, and a median p99 of 85 ms against 83. |
| Verification in a thread pool of its own, with `SCHED_BATCH` or not | 128 and 100 ms against 134 and 138, in the only quiet run of each. The machine is short of CPU time, not of free workers. Not kept. |
| Decryption on the ordering thread | 116 and 117 ms, for 3 µs less. That thread is then 78% busy, which leaves nothing for a crash. |
| All four replicas verify each burst; a longer wait for attestations; 12 workers | These runs had 2 to 26% steal time, and show nothing. |
| Workers at a nice value of 5 | No gain in the p99. See [its effect on overtakes](reads-around-the-seal.md#the-longer-gaps-caused-overtakes). |

The later runs of the release on the quiet Xeon **did not show this gain**: unsealed `retail` had a p99 of 142, 85 and 100 ms against 80, 124 and 84 for 0.3.0, at 76 against 78 µs. Its execution hop was 12 to 16 ms.
Without sealing, the commit follows the vote sooner, so the larger jobs probably end after it. We had tuned only sealed runs, and no unsealed run on that machine compares the two rules.

## A burst overloads one pair

Without AVX-512, `listing` took 87 to 91 µs per event, against 70 at `706f2dc9`, and its events waited for execution. We suspected the larger batches. That was wrong: without them it is no better.
One pair of replicas verifies everything for 34 ms. We infer that its workers fall over 20 ms behind, so that all four replicas verify the overdue requests, which keeps them behind. The late verifications were not counted.

Three alternating runs on the quiet Zen 3, unsealed, with 500,000 resting orders and no check of the answers. A cell has the p99 in ms or the refused share, and the nodes' µs per event.

| | `listing` | `crash` |
| --- | --- | --- |
| batches that ignore the backlog | 1.5%, 2.5%, 2.2%; 87 to 98 | 1,148, 1,546, 1,059; 75 to 78 |
| the release | 2.0%, 642, 1.0%; 86 to 88 | 1,142, 967, 983; 70 to 75 |
| jobs of at most 3.2 ms | 527, 1.5%, 515; 86 to 93 | 1,107, 1,686, 841; 69 to 75 |
| a wait of up to 100 ms for verdicts | 264, 125, 230; 71 to 82 | 1.3%, 568, 966; 65 to 71 |
| a pair verifies for 4 ms (`PERIOD_SHIFT` 22) | 112, 82, 80; 68 to 69 | 593, 1,058, 1.0%; 65 to 72 |

With 2,000,000 resting orders, the last row did not repeat: `listing` had 1.4% refused, 535 and 96 ms, against 379 to 405 in another series, and `crash` was no better.
In three alternating pairs on the Xeon, it lowered the p99 of `retail` from 114, 121 and 172 ms to 82, 96 and 100, and raised that of `crash` from 221, 260 and 345 to 338, 348 and 371. So the period stays.
The overload has two stable states, and either change only makes the worse one rarer. The two together, with a replica that withholds its attestations, are the next experiment. [A later design](two-verifications-per-request.md) replaced the periods and the wait.

## Distance to the limit

Two verifications per request are the least that tolerates one liar. With IFMA on an idle core, they cost 2 × 3.7 µs in batches of 1,024, and the batches of a calm round cost about a quarter more.
Less needs a faster library, or fewer signatures.
