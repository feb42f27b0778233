# Index partitions bound the reads of an old lookup

**Problem.** A search for an old or unused ID read every final index run, one after another. A model-run test measured 41 ms per archived run with a round trip of 20 ms.
At 5 billion events a day, or 110 runs, the client's 10 s are used up on the third day, and "a resubmission returns its outcome" fails. A year has 40,000 runs.

| option | result |
| --- | --- |
| Merge without a size limit | [Tried before](bugs/k20-old-lookup-times-out.md): the output needs terabytes of local space. |
| Read the runs in parallel | It divides the slope by about 100, and a year still takes over 20 s. |
| A Bloom filter for each run | 2 bytes per key are 7 TB a year, so the filters are in the archive too, one read each. |
| A local directory from account and number range to runs | It is small for a few busy accounts, but has an entry per event for many quiet ones, so the local disk grows without a bound. Existing runs hold only hashes, so it would have to read all history. |
| Start at the time that an ID encodes | That finds most used IDs, but proves no absence, and counters encode no time. |
| Merge without a limit, and divide the output by fingerprint | Chosen. The widths grow geometrically while each file stays below 4 GiB, and a search reads one file of a set. |

**Partitions are a cache of the runs.** The runs stay, and alone decide which heights are indexed. Each partition is written, archived, lost and rebuilt by itself, so there is no state of a merge to recover, and a half-written set already helps.
A disaster recovery abandons partitions by their heights, like runs. An earlier release's runs need no conversion.

**The fan-in is 32.** A node deletes nothing in its archive, so each level stores the index once more: 18 bytes per event, beside 119.

| fan-in | levels in a year | most files of a search | extra storage in the first year |
| --- | --- | --- | --- |
| 16 | 3 | 53 | 44% |
| 32 | 3 | 93 | 43%, and 30% until the tenth month |
| 64 | 2 | 134 | 29% |

These figures are calculated. 16 is better in the first year, but adds a fourth level in the second. With 32, three levels and 93 files last for 26 years.

**Parallel reads.** When a search blocks on an archived file, it starts the same search in the next 128 files, whose pages then wait in the archive's cache. Such a read starts no fetch while half of the cache's entries are pinned, so many concurrent lookups cannot evict each other's needed pages.
Index reads now fetch 32 KiB instead of 256 KiB, and start no read-ahead: 32 inputs of a merge with 8 MiB each would have exceeded the cache.

**Results.** `long_history.rs` in `qcx-archive` uses runs of one page, a directory archive, and a wait of at least 20 ms for each round of fetches.

| runs | files of the longest search | rounds of fetches |
| --- | --- | --- |
| 1,023 | 62 | 1 |
| 39,935 | 69 | 1, 2 and 13; the machine was oversubscribed, so a fetch could outlast a wait |

Files of the full size need more rounds. In a model of the interpolation search with 20,000 keys, a run of 768 MiB or a partition of 3 GiB needed one or two fetches for 98% of the keys, and never over three. The record takes a few more. No real bucket was measured.

**Cost.** The storage above. Each level reads and writes 4.5 MB/s at 250,000 events/s, in steps of 1 MiB on the history stage, and only while no other merge is due. Nothing is written before the 32nd final run.
