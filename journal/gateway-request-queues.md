# Call order and targets with several gateways

## Problem

The gateway handed each request to the SDK at once, under a provisional number from its clock. The shard skips an event whose
number or tag is used, or whose tag count is stale, and executes the later ones. The gateway then appended the skipped request
under a new number. So later requests passed it, and its pipelined cancellation still named the old number, which could belong
to another gateway's order. Requests that waited for a read left the sequence in the same way.

## Options

| option | result |
| --- | --- |
| Disjoint numbers for each gateway | Not built. SDK programs still collide, and duplicate or stale tags still reorder. |
| Hold a cancellation until its order has a receipt, and refuse a request that was passed | Not built. Each order and cancellation pair costs a round trip, and each collision fails an order. |
| Resolve client order IDs in the shard | Not built. It adds replicated state for each open order, and does not fix the order. |
| A sequence counter for each sender in the shard | Not built. It keeps full pipelining, but needs replicated state, and a skip would not be final. |
| One batch in flight, whose events each depend on the previous one | Chosen. The shard needs no state. |

A batch executes as a prefix. The remainder returns to the front of its queue and is built again from the feed. Only an
event of the same batch may target a provisional number. A repetition is a call of its own, with its own position and
deadline; the shard's tag check replaces the gateway's merging of calls, so a conflict always names an executed request.

The first version also kept REST requests in one queue, and sent one batch of claims at a time. Under a mixed load, answers then took
about four times as long as the SDK's, although [a slow feed](bugs/gateway-rebuild-stalls-orders.md) contributed. REST requests have no order, so they now use several queues, and claims are pipelined.

## Refusals

`not_executed` and `overloaded` have causes that do not apply to another gateway. The first fix sent them only after a read of the feed that
started after the call's deadline. That missed later attempts, so they are now [recorded in the venue](bugs/gateway-repeat-crosses-refusal.md).
Answering `unknown` at once would also be true, but would remove 429 for orders.

## Cost

- A request waits for the batch before it: half a round trip on average under load.
- One client sends at most 256 events or 28 kB to a shard per round trip.
- A cancellation no longer passes the same client's throttled orders.
- A 429 for a request with an ID arrives after `request_timeout_ms`.

## A stalled shard and the FIX connection's window

A FIX connection was not read while 32,768 requests had no answer, so a burst for a stalled shard delayed a cancellation in another until the timeout.

| option | result |
| --- | --- |
| No window, because order entry has its own limits | Not built. A client that sends faster than the venue executes would get refusals instead of TCP backpressure. |
| Count only requests younger than 0.5 s | Not built. That admits 65,000 requests/s, which is above the default rate limit, so it equals no window. |
| Read on when no request at all is answered | Not built. Each answer of a healthy shard would stop the reading again. |
| Do not count a shard whose feed has stood still for 1 s | Chosen. It is evaluated only while the window is full. |

The burst then reaches the account's limit of 100,000 pending requests, which refused cancellations too, over every protocol. They now have 20,000 more.
A client's cancellation still waits behind its own flood of requests to healthy shards, which call order requires.
