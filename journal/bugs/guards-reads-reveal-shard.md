# The reads before a sealed order named its shard

**Found** by a model-run attack on the sealing design. With one pair per shard, an operator knew the pair a round trip before the order.

**Cause.** `find_pair`, the first order of the Python client, and every funded order read the order's shard in the clear. Separately, a stop order or a conditional replace with an expiry exceeded the padding.

**Fix.** On a sealed venue, such a read goes to every shard of a **cover**, with consecutive call numbers and in shard order, also in each retry and after a reconnection. Covers partition a group into sets of at most eight shards.
The client drops the other answers unverified. A request reserves 32 more bytes.

**Cost.** Up to eight answers per read at each node, and as many tokens of `call_limit`, which then allows a connection about 800 funded orders a second. Covering a whole group of 64 would cost each node about 4 ms per funded order.

**Test.** `operators_receive_the_same_for_any_two_orders` records all four nodes' connections, and `size_does_not_depend_on_the_action`.

## What remains

| Exception | State |
| --- | --- |
| A funding transfer shows the asset, the amount and the shard. | Open: `funding_transfer_reveals_its_order`. The transfer must execute first, and operators see what executes, so sealing it gains nothing. An order that waited for its funds in the shard would be open meanwhile. Moving all of every asset would hide the side and quantity but not the shard, and would take the other shards' escrow. Hiding everything needs one balance for all shards of a group. |
| A funded market buy reads its shard's books, unless the band covers it. | Open: `funded_market_buy_reveals_its_side_and_shard`. Decoys would make every funded order read up to 2,000 levels of each pair. |
| A group of over eight shards has several covers. | Open. It needs one read for a whole group, with one signature, or a client that funds from its feed without a read. |
| A cancellation shows its class after its account was shed. | Unavoidable if cancellations are to pass in an overload: a node must recognize what it prefers. |
| An order that is skipped, lacks its predecessor, or is copied in a move has been open. | Not attempted. [The manual](../../docs/sealing.md#what-stays-visible) lists the cases. |
