# One overload controller that admits bursts

## Problem

On a quiet 32-core machine, `crash` had over 1% of its events refused, although its backlog would have drained within a second.
Shedding began when the backlog divided by the drain rate had exceeded 280 ms for 100 ms. A crash starts with sweeps, each one event with thousands of fills,
so the measured drain rate is at its lowest exactly then. An earlier attempt that [only raised the limit to 800 ms](ordering-under-load.md#later-attempts) probably failed for that reason.

The delay limit had also collected rules that corrected each other: three states with an entry and an exit time, a drain rate per busy time, a learned base delay with a
growth rate, a cap and a margin, the time since a stall, and a share of relayed events that ordering estimated with five more averages. A step of the network delay still counted as an overload.

## Design

Most of those rules answered one question: is the drain rate the capacity yet? It is once a queue has stood for a while. So the controller has one state, the time for which a queue has stood.
Below 0.8 s it sheds nothing, then it tolerates 720 ms, and by 3 s it is at the sustained target. The delay in transit is five measured round trips, and is not learned from the batches.
The controller needs no clock of another machine and no batch's age.

Each rule was switched off in turn, against the closed-loop tests in `frontend/overload/tests.rs`.

| rule | what detects its removal |
| --- | --- |
| No shedding in the first 0.8 s | the crash, the burst after an idle period, the stall, the slower network |
| The burst's further delay | the crash |
| That delay ends | both sustained overloads |
| A batch counts 60 ms at most | the slower network, before its round trip is measured |
| Five round trips | the slower network, and the overload on a slow network |
| A second without a batch resets the state | the burst that follows an overload and an idle period |
| No queue below 2,000 events | slow commits of a light load |
| The threshold's floor | light senders at the start of an overload, and in a brief slowdown |
| The floor falls | 3,000 equal senders |
| The threshold's bounded rise | No model test, because the model's senders have no queue. [Real processes](admission-control.md#real-processes) refused 18 to 40% of the light events without it. |
| Reduced sizes after a restart | [The restart at peak](restart-time.md#steps); not measured again. |

In the model, the longest queue at the start of twice the capacity is 0.9 s, and light senders lose nothing. That is the price: an overload's first second cannot be told from a burst.
In the simulator, a step of the one-way delay from 30 to 230 ms now causes no refusal in 16 seeds.

## Real processes

These runs used 32 AMD vCPUs without AVX-512, 300,000 resting orders and 8,000 accounts. The former rules were not run beside them.

- Six runs of `crash` at 200,000 events/s refused nothing. The longest waits were 299, 334, 391, 392 and 589 ms, and 723 ms with 18% steal time.
- Two runs of `overload` offered 1,600,000 events/s for 4 s. Goodput was 1,019,000/s, and 844,000/s with 2.7% steal time. Within 1 s, 99.8% and 98.7% of the cancels had a receipt,
  as had 99.7% and 96.8% of the events of accounts with 10 to 100 events/s. That machine's capacity was not measured.

## Options

| option | result |
| --- | --- |
| No shedding in the first 0.5 s | The model's crash, with 0.4 s of sweeps, was shed. The estimate of the delay was then about 1 s, and the real one 0.4 s. |
| A proportional and integral controller | Rejected by analysis. All replicas queue the union of what they admit, so the fastest would hold its target, and the others' integrals would grow until they refuse everything. |
| The exact threshold from a histogram of scores | Rejected by analysis. Each frontend sees other connections, so the thresholds would differ. |
| Only the queue in front of execution, which excludes the network | Rejected by analysis. It misses an overload of ordering, in which requests expire before the size limits apply on a small machine. |
| The latest round trip instead of the sustained one | Rejected by analysis. An overloaded ordering thread answers probes late, which would hide its own queue. |
| A minimum backlog of 20,000 events instead of the round trips | It would pass the simulator's test at 2,000 events/s, and fail at higher rates. |

## The controller and its constants

When a replica receives more than it can execute, it refuses part of the heaviest senders' requests. One controller per group turns the
backlog into a *threshold*, which is the rate that each sender may still use. Under sustained overload, the backlog settles where the admitted traffic equals
the capacity. A sender below the threshold loses nothing, and every heavier sender gets about the threshold (max-min fairness).

The *backlog* is the number of events that the replica holds and has not certified. If history is more than 500,000 events
behind, half of the excess counts too. The *queue delay* is the backlog divided by the measured drain rate, minus five round trips
between the replicas. A queue *stands* while that delay exceeds 55% of `target_queue_delay_ms` (350) and the backlog exceeds 2,000 events.

| the queue has stood for | tolerated delay, with default settings |
| --- | --- |
| under 0.8 s | any |
| 0.8 to 1.5 s | 720 ms |
| 1.5 to 3 s | falls linearly |
| 3 s or more | 190 ms |

So a burst that drains is admitted completely. Each batch adds at most 60 ms to that time, so a stall or a slower network is not an overload. [A time limit](time-limit-of-a-backlog.md#the-second-design) covers stalls and slow blocks.
The time without a queue is subtracted from it.

Beyond the tolerated delay, the threshold starts at the drain rate and falls tenfold for each further 60 ms. It stays above a 500th of the drain rate,
unless the excess stays above 210 ms; then that floor falls by a factor of 5 per second. The threshold exceeds its mean of the last half second by a factor of 3 at most.
Shards execute independently, so the time by which a request's shards are ahead of the group's slowest shard is subtracted from the delay.
One overloaded shard thus sheds only the requests that have a part for it.

The backlog's size also limits the threshold, in a burst and a stall too, which bounds the memory. Another group of the node adds its own backlog here, but no more than this group's, so a stalled group does not make a
healthy one refuse requests. After a restart, these sizes start at a sixteenth, and double every 300 ms once blocks commit.

| backlog, with default settings | orders admitted per sender |
| --- | --- |
| below 400,000 (`shedding_backlog_events`) | no limit |
| 400,000 to 700,000 | falls geometrically from 1,000,000/s to 0.25/s |
| 700,000 to 800,000 (`max_backlog_events`) | none, and the cancellations' allowance falls geometrically to zero |

Cancellations get four times the threshold, and at least the account's allowance.
A request counts as a cancellation only if all its events are `cancel`, `reduce` or `cancel_all`. For 5 s
after a refusal, the SDK does not join such a part with orders for other shards.
An account's *allowance* is a third of the node's throughput, and at least 10,000/s, while it has credit. The credit starts at 25,000 cancellations, and each admitted order adds one, up to 225,000.
Without credit, the allowance is 1,000/s.

A request that any one replica admits is [relayed](../docs/fair-order.md#details) to all, so the replicas must shed the same requests. A request
is admitted if `offered rate of its sender × hash ≤ threshold`, where the hash, in (0, 1], covers the
account, the first shard and the 20 ms window of `expires_at`. If the replicas see the same traffic, one with a lower threshold
therefore admits a subset of what the others admit, whatever their clocks. Consecutive requests share a window, so a request and its
`after` predecessor usually get the same verdict. A sender that selects favourable windows gets at most
twice the threshold.

If a frontend itself is the bottleneck, it admits `max_requests_per_poll` (65,536) of the
requests that it has read, cancellations and light senders first, and refuses the rest. It applies
`max_verifications_per_poll` (8,192) in the same way to the requests whose signatures it must verify itself.

## Twice the capacity, before the tolerance for bursts

    qcx-lab bench --profile capacity --rate N --seconds 10 --resting-orders 300000 --threads 8
    qcx-lab bench --profile overload --rate 2N --resting-orders 300000 --threads 8

The capacity N is the highest rate tried that had no refusal. Use about one generator thread per core, or
the generator falls behind before the nodes do. Each row is one run on [four 8-vCPU servers](scaling-of-0.2.0.md#method-and-limits) with four load machines.
They predate the tolerance for bursts. No answer was wrong. In the last two runs, no node used over 1.6 GiB.

| capacity | offered | goodput | admitted p50, p99 in ms | timely cancels | timely events of accounts below 1,000/s | least goodput of an account above 1,000/s | recovery in s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 900,000 or more | 1,800,000 | 1,069,000 | 303, 498 | 100.0% | 100.0% | 964 | 3.5 |
| 1,000,000 or more | 2,000,000 | 1,116,000 | 307, 571 | 100.0% | 100.0% | 962 | 3.9 |
| 1,000,000 or more | 2,000,000 | 1,078,000 | 288, 503 | 100.0% | 100.0% | 978 | 3.9 |

Every account that offered over 10,000 events/s got at least 11,000. About a fifth of the events never left the SDK, because its queue was full.
Nodes with only two cores [do worse](separate-machines.md#the-fourth-series-crash-on-four-servers): their goodput was 64% to 93% of capacity.

The report's `overload` object has these figures. An event is *timely* if its receipt arrives within 1 s
of its scheduled time.

| key | meaning |
| --- | --- |
| `goodput_events_per_second` | Receipts during the overload |
| `admitted_latency_ms` | From the SDK's last send of an event to its receipt |
| `cancels` | The cancels of orders whose receipt the client held. Any other cancel waits for its order. |
| `account_classes` | By power of ten of the offered rate. The table shows the worse of the first two classes. |
| `recovery_seconds` | From the end of the overload to the last event that was not timely. It is the time that the SDK's queues take to drain at capacity. |
