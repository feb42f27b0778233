The default limits and shedding by shard are superseded by [the intake path](request-intake.md), and the start of shedding by [the overload controller](overload-controller.md).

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

The threshold depends only on the backlog and the drain rate, which replicas and frontends see
alike. Because a client chooses `expires_at`, it can reuse a favourable window, so the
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

## Real processes

The model hid three things. A fixed backlog limit is seconds of delay on a small machine. Whole blocks leave
the backlog at once, about 100 ms of it under overload, so the threshold swung over several powers of ten. And
a refused sender has a queue, which it emptied whenever the threshold was high.

`--profile overload --threads 8` on 8 vCPUs at 340,000 events/s, or 400,000 where marked †. Each row adds to
the one above, and the changes within a row were not timed separately. The hosts were shared, and one
machine's capacity varied from 175,000 to 250,000. "Light" is below 10 events/s.

| version | runs | goodput in 1,000/s | admitted p50, p99 in ms | timely cancels | light events refused |
| --- | --- | --- | --- | --- | --- |
| fixed limits | 7 | 128 to 215 | 707 to 1,062; 1,958 to 2,901 | 30 to 78% | 13 to 40% |
| SDK window; the same curve scaled to 200 to 500 ms of drain rate † | 1 | 174 | 548; 1,560 | 64% | 31% |
| a slope of 130 ms per decade from the drain rate, with a slowly falling floor | 1 | 176 | 466; 1,488 | 87% | 3.9% |
| earlier start; one relay fetch at a time | 1 | 182 | 358; 1,416 | 92% | 4.1% |
| the same with a target of 250 ms instead of 500 (rejected) | 1 | 153 | 201; 531 | 99.6% | 0 |
| target of 350 ms | 3 | 179 to 191 | 274 to 303; 598 to 920 | 98.1 to 99.8% | 0 to 0.2% |
| shedding from 55% of the target instead of 30% | 3 | 179 to 218 | 308 to 350; 710 to 1,174 | 96.2 to 99.6% | 0 to 0.9% |
| bounded rise of the threshold | 3 | 161 to 229 | 287 to 300; 787 to 939 | 99.4 to 99.8% | 0 |

- Shedding from 30% refused 1.6% of a load below capacity, probably because the preload had started an overload
  that never ended.
- The steeper curve that replaced it refused 18% of the light events on one hot shard, and 40% in a 30 s
  overload. With the bounded rise it was 1 to 5% and none. The generator changed at the same time: it had been
  cancelling orders that the SDK's full queue had refused, and those cancels had precedence.
- A moving average of executed events underestimates the capacity after an idle period, and a unit test showed
  a refused burst. The rate is now per busy time.
- With two generator threads, the generator lagged by seconds and the nodes refused nothing.

## Wrong guesses

- Strict precedence for cancellations lets one account starve all orders by cancelling nothing. The
  precedence now ends at a third of the throughput per account.
- Approvals were first verified before admission and charged to the account, so that forgeries could not
  empty its bucket. Approvals never expire, so a trader could replay its own deposit and cause verifications
  without limit. Each approved content now has its own bucket, and is verified after admission.

## Overload on 32 cores

Single Zen 5 runs of `--profile capacity --rate 1500000`, unless stated.

| finding | change | effect by itself |
| --- | --- | --- |
| Cancels overtake refused orders, so many numbers arrive out of order, and each re-encoded its chunk. That took 0.9 of 4.7 worker cores at 750,000/s. | Insert in place (`a8109cf`) | Not timed alone. |
| Memory reached 3.3 GiB in 20 s. History ran at a lower priority and lagged by up to 4,000,000 events, where every sender is refused. | Equal priority, and the lag counts as backlog | Together, in 12 s: 3.0 to 2.3 GiB, goodput 746,000 to 783,000/s. The allowance was then halved. |
| The overtake count included events that the SDK's congestion window had held back. | They are exempt | 7,866 to 3,188 in 6 s, with retried events exempt too; the review restored those. |

Two changes that each looked harmless on Zen 5 cost 28% of the goodput on Zen 3, where a signature costs three times as much:
verification jobs of at least 256 requests (`0e0d071`, reverted; it saved a core on Zen 5), and a fixed deferral limit of 128.
Three alternating 10 s runs at 1,200,000/s, in 1,000 events/s:

| | first machine | second machine |
| --- | --- | --- |
| `e741066` | 337, 365, 311 | 276, 321, 314 |
| with both (`3df5296`) | 242, 241, 244 | |
| `beddb13` | | 276, 310, 385 |

We suspected the new relay rules and the shorter view timeout first; switching each off changed nothing beyond noise. A trace then showed
the horizon stalled for about 1 s at the start of an overload. A frontend verifies what it may not defer, so a large poll made the
next one larger. With AVX2 verification forced on Zen 5, the first 3 s had a goodput of 298,000/s at `max_requests_per_poll` = 32,768,
353,000 and 372,000 at 8,192 (chosen) and 433,000 at 4,096. By estimate, 4,096 would refuse part of an 8-fold burst of singly signed events.
