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

## Distance to the limit

Two verifications per request are the least that tolerates one liar. With IFMA on an idle core, they cost 2 × 3.7 µs in batches of 1,024, and a batch of 640 costs about a tenth more.
Less needs a faster library, or fewer signatures.
