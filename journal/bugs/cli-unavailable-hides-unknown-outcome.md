# A command for several shards could deny an event that executed

**Found** by a review of the command line, and reproduced in a unit test. If one shard was unavailable and a later one had an unknown outcome, the exit code was 6.

**Cause.** The first shard's error was returned.

**Fix.** An unknown outcome precedes every other error.

**Test.** `unknown_outcome_in_any_shard_decides_the_exit_code`.
