# Totals have 256 bits

**Problem.** The gateway converted ticks and lots, and summed amounts, with saturating 128-bit arithmetic. The engine bounds only an order's value and an asset's supply.
Two bids of 200 USD each were enough to saturate a price level. Funds that trade twice saturate a candle's volume or the filled quantity of a chain of replaced orders.
AvgPx kept 12 decimal places, so it was 0 for a small price.

**Options.** Rejecting such orders needs new rules, leaves old history wrong, and cannot bound a volume. Widening only the known totals leaves the next one to be found.
The saturating helpers are therefore deleted, and every value that is derived from steps or from a sum is a `WideAmount`.

Its binary form is the varint of `Amount` with further bytes, so stored candles, which reach back further than the backfill, open unchanged.

AvgPx is the only value that must be rounded. It has 18 decimal places, or the 15 significant digits that FIX requires if that needs more.
