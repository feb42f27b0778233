Superseded by [name shards](../pair-name-shards.md).

# A name in two shards blocked FIX cancellations, and a new gateway used one listing

**Found** by reading the code, and reproduced with two simultaneous runs of `qcx admin list-pair`.

- A FIX cancellation of a resting order got "Symbol(55) does not match order". A mass cancel of all pairs blamed an unread listing, which suggested that a repetition would help.
- A gateway that had just started accepted an order for the name if one shard answered 250 ms later than the other.

**Cause.** The check of Symbol(55) resolved the name, which [fails for two listings](venue-pair-listed-in-two-shards.md). A request waited only for its own shard's listings.

**Fix.** Symbol(55) is compared with the name of the order's pair, and the mass cancel states the cause. After a start, a request that names a pair which the genesis lacks waits
until every shard has answered, or for 1 s after the first has.

The SDK's search for each name was not used. While a shard stalls, it would delay a client's queue by 1 s for every such pair.

**Cost.** That one wait of up to 1 s, if a gateway starts while a shard stalls. A mass cancel still omits such a pair, because a part is identified by the pair's name.

**Test.** `pair_names.test.js`.
