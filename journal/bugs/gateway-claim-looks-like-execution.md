# A claim looks like an execution in the raw feed

Found by a model-run check of client records, whose checker reported each [claim](k1-id-executes-in-two-shards.md) as a second execution of its ID. The raw feed and exports show it as
a rejected reduction by zero with that ID as its tag. The same holds for the [record of a refusal](gateway-repeat-crosses-refusal.md). The gateway's own interfaces report neither.

**Cause.** A shard records a tag only together with an event, and only equal tag IDs exclude each other.

**Failed attempt.** A build gave claims the tag ID `claim X`. The home shard then accepted both the claim and a concurrent order with the ID `X`, and
"of two concurrent orders with one ID for two shards, one executes" got two executions. Claiming in the home shard too would repair that, but would double the events of every account.

**Not fixed.** It needs an action that records a tag without an event, and so a new rules version. Until then, a reader recognizes these events by their quantity or amount of zero.

**Test.** "known issue: the raw feed has one event for a client order ID" in `order_ids.test.js`.
