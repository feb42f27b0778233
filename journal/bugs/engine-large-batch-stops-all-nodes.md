# 9 MB of legal requests stopped every node, and again at each restart

**Found** by a model-run test of the replicated core. Three accounts granted 64 keys each, sent 1,950 requests of 256 `authorize_entry` events that waited for one number, and then used that number.
The batch had over 4 GiB. Every node panicked when it encoded the record, and the block was committed, so every restart repeated that.

**Cause.** An event of 6 bytes stored 3 KB, because its outcome lists every grant, and cost one token. Waiting requests were limited by their encoded bytes, and had left the backlog.

**The same kind.** Every management event, even a rejected one, has its own leaf with up to 65 recipients, which is 2 KB in each of several buffers. A skipped event of 3 bytes gets a record of 36, and the waiting requests of all shards can expire in one block.

**Fix.** [Result sizes](../result-sizes.md) has the design. Under rules version 6, a batch limits each account's management events, and a waiting event counts as 128 bytes. Under earlier rules, admission charges 64 tokens for such an event.
[Records and transfers](history-large-batch-blocks-backfill.md) no longer limit a batch, so a venue that has committed one continues after an upgrade, if its machines have the memory.

**Cost.** An account with 64 keys gets 127 management events of its owner and 127 of its API keys into one block of a shard; the others are retried. Before version 6, frontends decode every unsealed request that is not a cancellation.

**Left.** Before version 6, a sealed burst or a faulty operator's relay passes the charge.

**Tests.** `result_sizes.rs` in the engine, whose first test covers every action that needs no signature, and `management_events_cost_their_largest_results_until_the_shard_limits_those`.
