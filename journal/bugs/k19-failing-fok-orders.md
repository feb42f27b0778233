# Failing `fok` orders held a shard and blocked other accounts' orders (K19)

**Found** by the project's isolation benchmark. 100 accounts with `fok` orders that fail at the end of a deep book held a shard for 1.9 s. Four accounts could empty the shard's scan budget,
and large orders that could fill were then rejected.

**Cause.** A rejected scan consumes nothing, so it can be repeated. The only bound was to refuse long scans.

**Fix.** Under rules version 3, a scan that reaches its limit is finished by the [depth index](../depth-index.md) of the refused work, and the limit is a sixteenth of the former one.
That work replaced the checks of version 2, which would now break the replay of released history. Here the scan is unchanged, and the index takes over exactly where version 2 rejects.

**Cost.** An indexed side updates two more trees for each change, and needs their memory, until the index expires.
One run of `colluding-fok` per version, on a machine with a load average above 100, shows no gain in time: the same shard waited 430 ms before and 516 ms after, the other 108 and 401 ms, and
the node used 282 and 351 MiB. It was not timed on an idle machine or at scale 10.

**Tests.** `rejected_scans_of_many_accounts_are_bounded_and_refuse_no_other_order` bounds the work at 1,000,000 units, where version 2 needs over 4,000,000.
`indexed_book_matches_the_reference_matcher` compares random orders on an indexed book with the reference.
