Its account of the `peak` profile and of pinning is superseded by [market-traffic.md](market-traffic.md).

# The benchmark harness and its checker

All figures here come from a 32-core machine with a load average of 35 to 160. They show that the
harness works and say nothing about the product's speed.

## Checking after the run

The generator shares its cores with the nodes, and a shard's order is known only when every
account's feed has arrived. So the timed phase only appends encoded records to 32 KiB chunks per
shard, and the check runs after the cluster has stopped, one shard per core. An online check was not
built. The cost is memory that grows with the run, and a hot shard is checked on one core.

The reference was written from the matching rules and the wire types, without reading the engine.
It plans an order against the unchanged book and then applies the plan, which makes `fok` and
`replace` atomic by construction. Where the rules were open, it now follows `docs/matching.md`: a
market buy applies self-trade prevention before affordability, and a deposit needs a registered
account. The first version read both the other way. It also took over the limit of 250,000 fills.

The first run as 256 processes failed with a sequence gap: one account's feed never arrived. That
build lacked an SDK fix for a feed that is subscribed before its account is registered. The same seed
passed with the fix. The driver had kept a denied feed only as a diagnostic; it now fails the run.

## Delay and loss

The kernel has no netem, and users may lack the privileges for it, so a user-space proxy delays the
bytes. It cannot drop TCP segments. It stalls the stream for the detection time of RFC 8985 instead,
and leaves out the congestion window, so figures under loss are optimistic at high byte rates. For a
partition, only the faulty operator's links are proxied, so the quorum's latency excludes the proxy.

## A generator that does not match

Generating through the reference would avoid cancels of filled orders, but would add a second
single-threaded replay per shard to every run. Each account keeps pools of the orders that it placed
instead. With the peak profile at 100,000 events/s for 6 s, 2.8% of the events were rejected and
2,000,000 resting orders became 1,998,856. In a 240 s run of the small profile, 4.2% were rejected and
5,000 became 4,542.

## Fair order by send times

The first plan was to fail a run on any overtake beyond 2 ms. A healthy 3 s run on the busy machine
already had 2 such overtakes (largest gap 3.2 ms), probably because descheduled nodes timestamp late,
which the invariant allows. They are now reported, and fail the run only with `--strict-fair-order`.

| chaos run, 30 s at 500 events/s | overtakes beyond 2 ms | largest gap |
| --- | --- | --- |
| isolate, pause, crash, wipe | 22 | 7.8 ms |
| 2-2 splits of up to 5.3 s | 4,159 | 5.5 s |

In the splits, the reordering began 3 s in. That is when the first request expires and the SDK holds
back the account's later events, so they had not been sent, and the driver now exempts them. A few
events that were sent earlier also executed seconds late. [safety-review.md](safety-review.md) has the
two causes.
