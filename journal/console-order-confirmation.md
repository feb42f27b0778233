# Order confirmation and receipt details in the console

A trial user typed 50 instead of 0.50 into a market buy. It spent the whole balance, and the console said "Cancelled".

## When to confirm

None of these options was timed or tried with users; the thresholds are a judgement.

- Confirming every market order teaches users to confirm without reading.
- A fixed notional threshold needs a value for each quote asset, and does not protect a small account.
- Chosen: 25% of the available balance, a last fill 2% from the best price, or a market order above the book's depth.
  These need no configuration. The dialog focuses **Back**, so a second Enter declines; `window.confirm` would accept.

The venue records no cause for a cancelled remainder. For a market buy, the console therefore names both possible
causes, balance and liquidity, instead of inferring one from a later read.

## Receipt details

A receipt has pair IDs, ticks and lots, and `JSON.parse` rounds its 64-bit integers. Decoding it in the browser would
duplicate the gateway's reports. The console instead replays that one update of the account channel on a temporary
WebSocket. The cost is that a receipt older than the retention period shows no order details; `qcx verify` still does.

The printed command failed in the demo because its genesis file is in a temporary directory. Serving the genesis file
from the gateway was rejected, because the check would then trust its subject. The demo's link carries the directory.
