# The reference matcher did not model conditions, returns or dependent events

**Found** by a review of the checks. No differential test covered these events.

**Cause.** The reference executed only recorded events, and a record omits wrappers and the proof of a return.

**Fix.** `ReferenceShard::execute_request` models whole requests. A new test runs seeded sequences in two shards under every rules version, with seat changes and recoveries. It compares every record,
checks that each debit is settled at most once, and that escrow plus open debits equals deposits minus withdrawals. It found no error in the engine. The model's author had read the engine, and took from it
the precedence of rejections and one rule that the docs lacked, on a `set_rules` without a time. The simulator and the log checker still replay records, so their workloads omit these events.

**Cost.** None.

**Test.** `two_shards_match_the_reference_matcher_and_conserve_assets`.
