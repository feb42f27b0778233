Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# K1: one client order ID executed in two shards

Found as a documented limit, and reproduced by model-run tests of the gateway. Two gateways that got one ID for different shards executed
both requests, because each shard checks only its own tags. A new gateway did the same while the first shard stalled.

## Options

A gateway that cannot reach a shard cannot know which IDs that shard has executed, so every fix gives up some availability.

| option | result |
| --- | --- |
| One active gateway per account | Rejected: two must keep working, and a successor would need all shards. |
| A shard chosen by the ID's hash | Rejected: the account is not registered everywhere, and every stalled shard would block some orders. |
| The account's lowest shard | Rejected: it changes with a new registration, so two gateways can disagree. |
| The shard of the account's first registration | Chosen. It never changes, and costs an account with one shard nothing. |

The first version compared exact times. `qcx onboard` registers in all shards at once, so the home shard was random. The lowest shard within 1 s of the first registration now wins.

Outside that home shard, a request is sent only after a claim with its ID has executed there. A tag in the home shard says so by a trailing space
in its metadata, which lets a new gateway start without the other shards. A separate marker event would have added an update to every account, and a
further JSON element would have made release 0.2.0 cache the tag as foreign. For the same reason a claim has the form of an import.

## Cost

Outside the home shard, a request with an ID takes two round trips and two events, and waits while the home shard stalls.

The parts of a FIX mass cancel are not claimed, only its end. If another gateway uses its ID at the same moment, the orders are cancelled and the answer is `unknown`.

Test: `order_ids.test.js`.

The first claims [looked like executions](gateway-claim-looks-like-execution.md).
