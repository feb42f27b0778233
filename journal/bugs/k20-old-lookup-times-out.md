Superseded by [index partitions](../index-partitions.md), which close what this entry left open.

# A lookup of a very old ID could never finish (K20)

**Found** as a known limit of the index. It was not reproduced on real nodes, which would need thousands of large index files.

**Cause.** A search reads the index files from the newest down, and ended after 5 s. A repeat started again from the newest, so beyond some age no attempt could succeed.

**Fix.** Each completed step of a search for an outcome restarts its timeout. Connections still take turns, and a search that makes no progress still ends. Feeds keep the fixed limit, because they return what they have found.

**Still open.** The time grows with the history, so the client needs a timeout that is long enough. It ends in missed timeouts, not in a lack of
descriptors or memory: an index keeps at most 64 files open, and only the heights and name of each other one. A search of 5,000 one-page files took 0.17 s locally, with at most 78 descriptors in the
process, and 1.4 s in a directory archive (one run of a test build). By calculation, a bucket with a round trip of 30 ms needs 150 s. At 250,000 events/s, that many files accumulate in about a week.

**Failed attempt.** Merging without a size limit. The first merge of archived files failed with `WouldBlock`, which halts a node. Waiting instead would need local space for the output, which grows
without a bound, and the inputs would stay in the archive, where a node deletes nothing. A filter for each file, or parallel reads, would only lower the slope.

**Cost.** None.

**Tests.** `search_for_an_outcome_times_out_only_without_progress`.
