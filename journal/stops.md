# Stops and brackets

The behaviour is in [matching.md](../docs/matching.md#stops-and-brackets). These were the choices.

- **A stop occupies an order slot.** Cancellation, replacement, expiry, the open-order limit, the
  dead man's switch and delisting then need no second implementation. The trigger prices are in a
  separate copy-on-write table, so an ordinary order does not grow.
- **A stop triggers on the highest and lowest price of a cascade,** not on its last price. With
  the last price, a sweep through a stop price followed by one fill in the other direction would
  leave the stop dormant.
- **A triggered order takes a sequence number of its own.** A fill is identified by its taker's
  sequence number, and one event can trigger many takers. The sequence number therefore no longer
  counts events.
- **The cascade is metered like a large sweep.** It completes before the next event, and its shard
  [lags](../docs/architecture.md#lagging-shards). The nominal time of a triggered stop with one fill is
  2.25 µs. The engine benchmark's cascade of 100,000 took 202 to 231 ms in three runs at load 150.
- **A stop reserves its funds when it is placed.** A stop that could fail for lack of funds at the
  moment it is needed protects nobody. A stop-market buy has no limit, so it reserves 10% above its
  stop price.
- **A stop order replaces only a waiting stop order.** The gateway copied an omitted `stop_price` from
  its cache, so a replace that raced the trigger made the triggered order wait again. A flag for
  copied prices would have missed FIX, the command line and the SDKs, which restate the price and
  have the same race. Turning such a replace into a plain one would record a `place_stop` that placed
  no stop. The cost is that a limit order becomes a stop order only by a cancel and a new order.
- **Fingerprints of other orders are unchanged,** because the stop fields are not encoded when
  they are absent.

## Cost for other orders

The engine benchmark, in ns per event, before price protection and after fee tiers. Each pair of runs
was concurrent, on a machine at load 150. The `peak` profile was not compared.

| accounts | before | after |
| --- | --- | --- |
| Zipf | 2,007, 2,037 | 2,041, 2,055 |
| uniform | 1,996, 2,198 | 2,175, 2,238 |
