# CCXT's watch methods disturbed each other, hung, or returned stale rows

Found by model-run tests of the connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A timeout of `watch_orders` cancelled the task in `watch_my_trades`. | All callers awaited one future. | `watch_multiple` gives each caller its own. |
| Two watchers received 5 and 0 of 5 fills. | The first to wake emptied a shared queue. | The calls that wait together share one batch. |
| After `close()`, `watch_order_book` returned a cancelled ask. | Unread rows belonged to the exchange object. | Market rows live in `client.subscriptions`, and end with the connection. |
| `tickers`, `ohlcvs` and `orderbooks` stayed empty. | Messages were parsed only when read. | Each message updates CCXT's cache, and `newUpdates: False` returns it. |
| After a cancel-all of 13,000 orders, every call failed. | CCXT limits a message to 10 MiB, and each reconnection resumed before it. | No limit: the user runs the gateway. |
| `watch_ticker` of kPEPE-USD never returned. | The message had the name in upper case. | Subscriptions match without case. |
| After a disaster recovery, one reconnection gave `expired` for good. | Feed indexes overwrote the receipt IDs, and a failed cursor was never dropped. | Receipt IDs stay, and `expired` is raised once. |

Reading found three more: an error without an `id` reached no caller, `watch_balance` lost its change if the read failed,
and the limit of 10,000 unread rows dropped fills silently, even for a waiting call.

**Options.** CCXT's `getLimit` could count the new rows instead of a buffer. It was rejected because its caches hold 1,000 rows, so one
large update would lose fills without an error. A connection for each method and symbol would give each its own cursor, and so no limit on
unread rows, but every connection would receive all of the account's updates.

**Cost.** Every order and fill is parsed, also if no call reads it.

**Tests.** `test_ccxt_scripted.py`, which runs the first five cases for each method.
