# Shedding the same requests on four replicas

## Problem

Relay orders the union of what the replicas admit. If each of four replicas independently admits half of
the requests, 94% are ordered. Shedding must also precede signature verification, which is most of intake's
cost, and yet a forged request must not be charged to the account that it names.

## Options

Only the last was built. The others were rejected by analysis.

| option | why not |
| --- | --- |
| Token buckets whose rate falls with the backlog | Bucket levels differ between replicas, so they admit different requests. |
| A fixed priority per account | Consistent, but the heaviest account gets nothing while the next gets everything. |
| Offered rate × hash of the request digest | Fair and consistent, but it breaks `after` chains at random, and every successor of a refused request is wasted. |
| Offered rate × hash of account, shard and the 20 ms window of `expires_at` | Chosen. Runs of requests share a verdict, and no replica's clock is an input of the hash. |

The threshold is a function of the current backlog alone. A controller with state would drift apart between
replicas and frontends. Because a client chooses `expires_at`, it can reuse a favourable window, so the
admitted rate is also capped at twice the threshold.

The login attributes a request before verification. It has already proved that the connection holds the key,
and execution publishes which keys belong to which account.

## Result

`twice_capacity_is_shared_fairly_with_a_bounded_backlog` offers 2,000,000 events/s to one frontend and a
model queue that drains 1,000,000. In the second second:

| offered | 450,000 | 450,000 | 400,000 | 300,000 | 300,000 | 90,000 | 1,000 | 10 | 9,000 cancellations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admitted | 172,250 | 159,500 | 208,000 | 173,750 | 186,000 | 90,000 | 1,000 | 10 | 9,000 |

The fair share of a heavy account is 180,000, and the backlog peaked at 132,151 events. This is a model in
simulated time, not a cluster measurement.

## Wrong guesses

- Strict precedence for cancellations lets one account starve all orders by cancelling nothing. The
  precedence now ends at a third of the throughput per account.
- Approvals were first verified before admission and charged to the account, so that forgeries could not
  empty its bucket. Approvals never expire, so a trader could replay its own deposit and cause verifications
  without limit. Each approved content now has its own bucket, and is verified after admission.
