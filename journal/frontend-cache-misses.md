# The node's cost outside ordering, verification and execution

## Problem

On `retail` at full size, 0.4.0 spent these µs per event in four nodes. It is one profile with AVX-512 and 27% steal time, so its blocks were large and its socket calls few.

| threads | total | largest parts |
| --- | --- | --- |
| frontends | 10.8 | admission 3.0, reads and decryption 2.0, delivery 1.7, writes 1.2, parsing and hashing 1.6, verdicts 0.6 |
| history | 5.5 | encoding 1.9, writing records 1.9 (1.1 of it for new pages of the page cache), index 1.6 |
| lookups | 3.2 | `pread` 0.9, filters and the memtable 0.5 |
| checkpoints | 2.5 | encoding 1.4, writes 0.6 |

No function has over 1.1. The frontends' hottest lines were loads that had been prefetched. Each poll prefetched four lines for every request at once, and we infer that the processor drops most of such a burst.

## Changes

Two nodes of each build ran in one venue, so both met the same host and traffic. Six runs of `retail` at 140,000 events/s on 32 AMD vCPUs without AVX-512 swapped their positions. *Old* is `2c90044f`, and *new* is `2d5d1259`.

| threads | change | new CPU time over old |
| --- | --- | --- |
| frontends | One lookup of each request's account and of each recipient's key, with prefetches a few items ahead; deliveries sorted by one integer; a reply waits up to 0.5 ms for the next read | 0.970, 0.964, 0.960, 0.980, 0.964, 0.963 |
| ordering | `hash_value` reuses its buffer, which each segment digest had grown again | 0.978, 0.979, 0.977, 0.975, 0.986, 0.979 |
| lookups | The reply wakes no frontend | 0.69 to 1.09, median 0.90; within the noise, because the nodes get different numbers of lookups |
| history | Index keys encoded without `memcpy` | 1.00 to 1.02. **Reverted.** |
| whole node | | 0.998, 0.989, 0.991, 0.991, 0.975, 1.031 |

**That is about 1% of a node, against the 4% that we had estimated.** The frontend's changes were not measured one by one. No latency was compared.

## Not built

| option | estimate from the profile |
| --- | --- |
| Decrypting in place | 0.4 µs. It needs another interface of rustls, or a record layer of our own. |
| A serializer with branchless varints | 0.6 µs, for a second implementation of postcard |
| Cached readers and certificates for lookups | 0.4 µs at most, because resubmissions are spread over the whole history |
| Evicting old results, so that the page cache reuses its pages | 1.1 µs, but [lookups then wait for the device](history-lookups.md) |

What stands in the way is that the profile is flat. The larger parts are fixed by formats (the lookup for a resubmission, the key table of a stored block) or by fair order (a read every 0.5 ms).

## Did the fixes after 0.4.0 make admission dearer?

[An earlier series](cost-of-the-first-fixes-after-0.4.0.md) refused 19 to 23% of `retail` against 10 to 16%. By reading, two changes could matter, and neither was timed alone:

- The limits in bytes start shedding at 192 MiB of unstored blocks, which is about 320,000 single events instead of 400,000. That is over 1 s at the peak rate, when the delay already sheds.
- Before rules version 6 is active, admission decodes each unsealed order to count its management events. A profile of a new venue does not show that function.

Two later runs of the same code refused 6 and 21%, which spans both ranges. Those runs verified each request over five times, and refusals ended when that was fixed.
