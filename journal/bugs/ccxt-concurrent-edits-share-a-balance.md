# Concurrent CCXT edits counted the same balance

**Found** by a model-run test of the connectors. Of two edits, one raised `InsufficientFunds` although another shard had the funds.

**Cause.** Each read the available balance before the other had reserved its part.

**Fix.** An edit subtracts what the object's earlier unanswered edits will reserve. A lock would have made each edit wait for the others' round trips.

**Cost.** An edit that has executed but is unanswered counts twice, so more can move than needed. Other clients and new orders can still spend the funds first;
only `auto_fund` on the gateway's replace would prevent that.

**Test.** `test_concurrent_edits_do_not_count_the_same_balance`.
