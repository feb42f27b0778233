Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# On full disks, the claims of refused orders make cancellations expire (open)

**Found** by a model-run test of the gateway. All nodes had a full disk. For 30 s, a FIX client sent 2,000 orders and one cancellation per second outside its home shard.
Of the 30 targets, 16 or 17 stayed open, and all 30 did with `84111f2`. In the home shard, none did.

**Cause**, from the code. The gateway claims each order's ID in advance. A claim is a `NoOperation`, so it counts against the 1,000 cancellations per second that a full disk admits.
A cancellation's claim waits behind those in one queue, and [the refusal of an order](gateway-refused-order-expires-cancellations.md) does not remove its claim.

**Not fixed.** No attempt was made, because too little time remained to test a change of the claims' order. [A low rate limit](gateway-claims-use-up-rate-limit.md) has a related effect.

**Test.** "known issue: claims of orders that full disks refuse block no cancellation" in `fix_backlog.test.js`. It passed with a pair of the home shard.
