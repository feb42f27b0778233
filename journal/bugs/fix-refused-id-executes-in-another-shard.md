Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A ClOrdID that FIX had refused executed in another shard

Found by a model-run check of client records under faults. An order outside the home shard was refused, and its shard then stalled. A gateway that had not read that shard
executed another order with the same ID in the home shard.

**Cause.** The refusal was recorded only in the order's shard. An order that is refused before its claim left nothing in the home shard.

**Fix.** A final refusal is recorded in the shard for which the ID is claimed, or else in the home shard, as for a request with an unknown target. Every other request with the ID must pass that shard.
If a claim precedes the record, the gateway reads it first, and records the refusal in the claimed shard.

**Cost.** While the home shard stalls, a refused FIX request without a claim stays Pending in every shard. Refusals that earlier builds recorded keep their shard.

**Test.** "a FIX refusal holds in all shards while the refused order's shard stalls" in `fix_rate_limit.test.js`.
"a refused cancellation stays refused while the home shard stalls" now expects Pending Cancel during the stall, and the refusal after it.
