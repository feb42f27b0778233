# A tick change of the first pair stalled orders outside the home shard

**Found** by a model-run test of the gateway, in which nearly all of 2,500 orders missed 2 s.

**Cause.** A claim named pair 0, so after the change each was [a rejection for a delisted pair](gateway-delisted-pair-stalls-feed.md).

**Fix.** That bug's fix covers the stored claims, and new ones [have no event](gateway-claim-looks-like-execution.md).

**Cost.** None. **Test.** `one_read_of_the_listings_covers_all_earlier_records`.
