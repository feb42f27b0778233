# The console hid refusals, and did not check stops or funded orders

Found by a model-run test of the console in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 1366 × 768, a stop's refusal was below the panel's edge, beside the previous order's "Accepted". | The form, result, notices and funds shared one scrolling panel of fixed height, and only a receipt replaced a receipt. | The ticket takes the height of its content, and only its form scrolls. Funds have their own panel. A refusal clears the receipt. |
| A stop-limit sell of the whole balance at a tenth of its stop price needed no confirmation. | Stops bypassed the estimate. | One estimate covers all types. A stop's limit is compared with its stop price, and a stop-market or take-profit order with the current book. |
| A funded buy's dialog named 1,400 USD, and the order spent 60,020. | The estimate knew only the pair's shard. | It uses all shards' funds, names the amount in transit, and says so if the total is unavailable. |
| A bracket of 0.4 with 0.1 filled showed "Triggered Sell 0.4". | The row used the original quantity. | It uses the open one, also for a rejection at the trigger. |
| A stop that ended at its trigger showed no reason. | The reason was a tooltip, and the ticket had its own, smaller set. | One function supplies the text of both. |
| A first buy in a shard said "Forbidden". | The account was not registered there. | It says "Not executed" and points to funding, as does `insufficient_escrow`. |

A screenshot of the new outage test showed one more: a read that timed out blamed the gateway for a shard's outage.

**Cost.** The lists of trades and shards have less room. The result, three notices and, by calculation, about 14 rows of funds fit in 768 pixels; more scroll.

**Tests.** `console_ticket.test.js`, and the amount in transit in `funds.test.js`.
