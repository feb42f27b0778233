# Two clients' funded market buys cancelled a payable one

**Found** by a model-run test of two gateways: 18 of 400 buys in a thin book.

**Cause.** The guard had the client's price. Another buy raised the real one beyond the margin of 1%, and matching ended when the escrow ran out.

**Fix.** Under rules version 6, the guard also requires the buy's cost at the first 1,000 asks, without the account's own. The client reads 1,000 levels, so its price on the same book is never lower, and a skip shows that the book has changed.
Clients already fund a skipped order again at a new price.

**Still open on a sealed venue.** An operator could cancel its asks to force the skip, and so read an order that has not executed. A count of the account's market buys in the guard would avoid that,
but one client's own burst would then skip itself, and open its orders in the same way.

**Also open: starvation.** Two clients can each move away the funds of the other's order before it executes. Moving a surplus breaks the promise that an order moves only what it lacks, and does not help if the account can pay for only one.
A random delay makes the cycle unlikely but not impossible. Only a credit that the shard reserves for one order ends it, and that needs an expiry, new state and a new kind of credit. None of these was built.

**Cost.** A guarded market buy reads its asks twice.

**Tests.** `market_buy_of_another_client_does_not_cancel_a_payable_one`, `known_issue_market_buy_of_another_client_cancels_a_payable_sealed_one` and `known_issue_two_clients_move_the_same_funds_back_and_forth`.
