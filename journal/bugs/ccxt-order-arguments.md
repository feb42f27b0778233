# CCXT's REST methods ignored arguments, or gave wrong answers

Found by model-run tests of the connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An edit with the side `buy` placed a sell, and a price turned a stop-market order into a stop-limit order. | `edit_order` had its own conversion, without `type` and `side`. | It shares that of `create_order`, reads the target, and refuses what a replace cannot change. |
| `create_orders` reported an open order as `rejected`. | Only `unknown` counted as "maybe executed". | So do `pruned` and `expired`. A single order raises `OperationFailed` for `pruned`. |
| No cancellation worked at a gateway without pruned history. | Each had a generated ID, which that gateway cannot check. | After `pruned`, it is repeated without one. |
| `fetch_trading_fee` returned 0 for a rate of 0.002. | It used the loaded markets. | It reads the listing, and limits the rebate to the taker's fee. |
| Paging `fetch_closed_orders` by `since` never ended. | The gateway selects by closing time, and CCXT's `timestamp` is the creation time. | The class selects and sorts by creation time. |
| A market buy for 0.01 / 3 BTC was refused. | The cost had 19 decimal places. | It is truncated to 18. |
| `postOnly` with `IOC` gave a resting order. | The later parameter won. | Contradictory parameters are refused. |
| `cancel_order` with the order's `clientOrderId` raised `DuplicateOrderId`. | It became the cancellation's own ID. | It names the target, as in CCXT's `*_with_client_order_id` methods. |

A comparison with CCXT's base class also showed that `until` was exclusive, and that `paginate` and `trigger` were refused.

**Cost.** An edit takes one more read. A cancellation at a pruned gateway waits 1 s for CCXT's retries; omitting the ID from the start would
let a retried cancel-all hit later orders on every gateway. `fetch_closed_orders` with `since` reads all orders that closed since, because
the gateway has no index by creation time, and an old order can close last. Reporting the closing time as `timestamp` would be cheap, but wrong.

**Tests.** The tests of edits, parameters, fees and ranges in `test_ccxt.py`, and the last three of `test_ccxt_scripted.py`, of which one compares 40 random ranges with a model.
