Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# The cache kept an entry for each request without a claim

**Found** by a model-run review.

**Cause.** An `UnreadClaim` entry was removed only when its claim arrived. A request of release 0.2.0 has none, and neither has one in the home shard that was read before that shard was known.

**Fix.** Only orders get an entry, and the pruner removes those of closed orders.

**Cost.** None. **Tests.** `unread_claim_is_kept_only_for_an_open_order` and `only_prunable_keys_are_decoded`.
