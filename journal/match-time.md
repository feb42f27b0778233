# A trade's time is when it matched

## Problem

A lagging shard executes a block at that block's time, but a header up to 1 s later covers the results. Every interface showed the header's
time, so a fill could appear to follow the expiry of its order. Trade IDs were also hidden in two empty book changes per taker.

## Options

| option | result |
| --- | --- |
| Document the header's time as the trade's | Rejected. The time would stay wrong for anyone who compares it with an expiry. |
| A time in each fill | Rejected. An order placed during a lag would be created after its own fill, and a sweep would repeat one time 250,000 times. |
| One new trade record for maker and taker, instead of `maker_fill` and the outcome's fills | Rejected. A taker's receipt is one leaf and must hold its fills, and a program that matches `MakerFill`, as the SDK's example does, would silently miss every fill. |
| A record with the time at the end of each leaf | Chosen first, and dropped before it was built: documented programs expect exactly one record in an order's receipt. |
| A `time` field in each update | Chosen. A shard's batch has one time, so one field serves all events, removals and trades. |

## Design

Timed updates are two new variants of the encoded leaf. In Rust, `Leaf` keeps its two variants and selects the encoding by whether `time` is
present, so no consumer can forget the old form. The marker changes exist only inside that conversion. Withdrawals, transfers and key changes keep
untimed leaves: a transfer proof rebuilds its leaf from fields that old history has fixed, and custodians' verifiers stay valid.

`iter_trades` gives the maker, the taker and the market feed one `Trade`. The export joins the two sides by trade ID, no longer through the
taker's event. An execution without such an event still needs a record for its taker and a sequence number of its own, but no consumer of `iter_trades` changes.

An export's range still selects by the header's time. A header certifies the balances, so only that cut makes a day's rows lead from one day's balances to the next.

## Cost and failures

A timed leaf has 10 more bytes. In `engine_benchmark`, whose times need only about 6, leaves grew from 24.2 to 28.1 MB. Encoding the time once
per batch instead of once per leaf changed the instruction count from 10,604.9 to 10,605.4 million, so it was dropped.

The decoder's round-trip test failed on the first version. A timed variant without a time, and markers that skip a fill index, decoded to values
that encoded differently. The first is now refused, and the encoder writes a marker wherever an ID is not implied.
