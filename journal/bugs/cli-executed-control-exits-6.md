# An executed `set-owner-key` got exit code 6

**Found** by a model-run test of the clients. The file was submitted again while one shard stalled.

**Cause.** A proposal of several events reported an event that it could not send as not executed, although an earlier run may have sent it.

**Fix.** Such an event is unknown, for every kind of proposal. The read that precedes a `set-owner-key` also needs no key now. Before, a denied read counted as proof that the shard had the account.

**Cost.** A first submission also gets exit code 4 instead of 6 for an unreachable shard.

**Test.** `executed_control_is_not_denied_while_a_shard_is_unavailable`.
