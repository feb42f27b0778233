# A repeated mass cancel blocked the client's later requests

**Found** by a model-run review, and reproduced with a proxy that stalls the mass cancel's last event.

**Cause.** A part waits for earlier calls with the mass cancel's ID, which could be a conflict. The first attempt's last event counted as one. A part without an outcome, such as that for a shard
without the account, then held all later calls until its timeout.

**Fix.** That event no longer counts.

**Cost.** None. **Test.** "a repeated mass cancel whose end has stalled delays no later one" in `home_shard_stall.test.js`.
