# The cost of a request's signature

## Problem

On `retail`, signing takes 34 to 40% of the load generator's time, and verification is the nodes' largest cost per request.
We expected waste around the library: redundant decompression, hashing or allocation.

## Measurements

One thread of a Zen 5 under unrelated load, with messages of 70 bytes. Cells are µs per signature, the minimum of 41 interleaved rounds.
Medians were up to 12% higher with IFMA, and up to 2.2 times as high with AVX2. For the AVX2 rows we disabled the library's
IFMA detection on the same machine; no processor without IFMA was timed.

| signing | µs |
| --- | --- |
| commonware, IFMA | 7.5 |
| commonware, portable | 15.8 |
| AWS-LC | 7.5 |
| graviola 0.4 | 7.1 |

| `verify_batch` | 1 | 4 | 8 | 16 | 32 | 64 | 128 | 256 | 512 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| IFMA, distinct keys | 15.3 | 17.2 | 9.3 | 6.7 | 5.4 | 5.2 | 5.6 | 4.7 | 4.2 | 3.7 |
| IFMA, 4 keys | 15.7 | 17.5 | 8.8 | 5.7 | 3.7 | 2.9 | 2.7 | 2.7 | 2.6 | 2.1 |
| AVX2, distinct keys | 40.6 | 27.5 | 24.1 | 21.7 | 20.8 | 20.5 | 18.7 | 18.0 | 16.4 | 18.1 |
| AVX2, 4 keys | 41.4 | 28.0 | 20.3 | 16.7 | 15.0 | 14.3 | 14.0 | 13.2 | 13.1 | 14.0 |

**The guess was wrong.** No function of qcx is among the 14 largest of the verification's profile. A batch of 32 is within
15% of a batch of 256, so a verifier gains little by waiting for more.

## Changes

- Without IFMA, AWS-LC signs, which halves the time. A test requires equal signatures from both libraries.
- A batch now starts at 5 signatures with IFMA, where a batch of 4 was 12% slower than single verifications. With AVX2 it starts
  at 2, which we extrapolated from the larger sizes. The acceptance rule is ZIP-215 either way.

## Rejected

| option | reason |
| --- | --- |
| AWS-LC also with IFMA | On `retail`, the generator took 28.5 µs per event against 28.7, in one run each. |
| graviola | A third library for 5%. |
| A cache of decompressed keys | The IFMA batch accepts only key bytes. With AVX2, the table suggests a gain below a fifth. Not built. |
| One field inversion for several signatures | The inversion is 47% of signing, but no library shares it, and qcx writes no primitive. |
