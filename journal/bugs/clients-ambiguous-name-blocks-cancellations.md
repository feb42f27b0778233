# A name in two shards blocks cancellations (open)

**Found** by a model-run review of [the refusal of such a name](venue-pair-listed-in-two-shards.md), and reproduced. An order was open when a second shard listed its pair's name. `qcx cancel` then refused the name.

**Cause.** A cancellation names its pair, and clients refuse the name for every call.

**Not fixed, and no fix was attempted.** Order numbers are per shard, so a client cannot tell which listing is meant, and a cancellation in the other one would report an open order as unknown.
The refusal is clear and changes nothing. `qcx dead-man-switch arm 1ms --shard N` cancels the account's orders in that shard, and `qcx admin delist --shard N` those of all accounts in the pair.

**Test.** `known_issue_name_in_two_shards_blocks_cancellations`.
