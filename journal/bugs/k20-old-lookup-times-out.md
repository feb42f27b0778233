# A lookup of a very old ID could never finish (K20)

**Found** as a known limit of the index. It was not reproduced on real nodes, which would need thousands of large index files.

**Cause.** A search reads the index files from the newest down, and ended after 5 s. A repeat started again from the newest, so beyond some age no attempt could succeed.

**Fix.** Each completed step of a search for an outcome restarts its timeout. Connections still take turns, and a search that makes no progress still ends. Feeds keep the fixed limit, because they return what they have found.

**Still open.** The time grows with the history, so the client needs a timeout that is long enough. Merging the largest files would bound it, at the cost of rewriting archived data; that was not built.

It would also break the rule that a node deletes nothing in the archive. A filter for each file would only lower the slope.

**Tests.** `search_for_an_outcome_times_out_only_without_progress` and `known_issue_index_file_count_grows_with_the_history`.
