# Price protection

A market sell of 5 filled 1 at 100 and 4 at 0.01. The only band was static, needed the administrators for each change, and limited
order prices instead of trades. A status change reached clients only by polling.

## The reference price

| option | why not, or why |
| --- | --- |
| The last trade | Each order moves it by the whole band, so 10 orders in one block reach 35% of the price. A stop cascade is such a series. |
| A mean of recent trades, by count or volume | A burst dominates it within one block, and two accounts can move it with small trades. Sums of price × quantity need more than 128 bits. |
| **A mean of the last price at the ends of ten steps** | It is constant within a step, so it bounds a whole cascade. It needs 96 bytes per pair and no timer: the elapsed steps follow from the time of the last trade. |

## A market that has left the band

If no trade can happen, the mean never moves, and the pair stays closed. Binance drops its limit when the window has no trade, which
removes the protection from exactly the thin pairs that need it. A band that widens with time reaches 0 after 45 minutes, with the same result.

The rule therefore depends on the order. A limit order states its price, so in an idle pair it uses the best opposite price and can restart trading.
A market order stays bound to the last trade, however old. The cost is that a market order in a thin pair can be rejected until a limit order has traded.

## One edge per side

A buy is limited only from above. Refusing to trade with a bid that is above the band would let one resting order block all sellers, and removing
that order during matching would have to be repeated in the fill-or-kill check and the depth index. Instead, no order can come to rest beyond its edge.
An order that was inside the band can be outside later, and still trades, to the taker's advantage.

## Formats

- `MarketRules` and `MarketStatus` are released closed types, so the mode and the band are a separate setting with their own action. Its fields are optional,
  so a proposal needs no read of the current values and cannot revert another setting.
- A new `Outcome` for "stopped by the band" would have hidden the fills from every program that matches `Placed`. The cause is a separate record instead.
  A large outcome fills a leaf by itself, so grouping keeps such an *annotation* in its predecessor's leaf, and a receipt always has both.
- The genesis has a last field that is encoded only if present, so earlier cluster IDs hold. It has a default, so a later listing is protected without a second event.
- Statuses are a field of the market update. The gateway's `markets` channel polls once a second, and misses a halt that ends within that time.
