# FIX reports counted fills twice, and named other clients' orders

**Found** by model-run tests of the clients. In a drop copy, CumQty summed to 14 for fills of 10 across a replace. A mass cancel of one pair sent a report with
a ClOrdID of another client.

**Cause.** A drop copy shows a replace as two unlinked orders, but the second had its chain's totals. A session got each report of its own request, whoever
owned the order.

**Fix.** In a drop copy, each order has only its own fills. Linking the orders was rejected, because an order of the SDK has no ClOrdID for OrigClOrdID. A
request's side effects are reported only to the order's own session.

**Cost.** A drop copy's OrderQty differs from the trading session's after a replace of a partly filled order.

**Test.** "a drop copy has the orders of every interface" and "a FIX mass cancel of one pair reports only the session's orders" in `bots.test.js`.
