# A few accounts could displace all orders with cancellations (K19)

**Found** by a review of the admission rules. In a model of the queue, 20 accounts that cancelled at 300,000 events/s got another account's 5,000 orders/s refused.

**Cause.** Each account's cancellations had absolute precedence up to a third of the throughput. A few such shares filled the backlog to the level at which every order is refused.

**Fix.** That precedence needs credit, which only admitted orders earn, apart from an initial 25,000. Without credit, an account may cancel four times as fast as it may send orders, and at least 1,000 times per second.
Both thresholds then fall together, so the backlog settles while light senders still pass.

| failed attempt | why |
| --- | --- |
| A credit of 200,000 that time refills | It ended a lasting flood, but not a burst. |
| Only the factor of four | It admitted only 500 of a market maker's 20,000 simultaneous cancellations while orders passed. |

**Cost.** Under overload, an account that cancels over 25,000 orders that this frontend did not admit waits longer for the rest. `cancel_all` is one event.
With only the factor, in five simultaneous pairs of small `overload` runs on a busy machine, 100% of the cancels were timely, against 88% to 100% before. A sixth run, beside six other clusters, had 94% against 99.6%, and half the goodput.
The benchmark on separate machines was not repeated.
Cancellations with credit go first by design. Displacing all orders for good needs one registered account for every 1,000 events/s of capacity.

**Tests.** `burst_of_cancellations_from_many_accounts_displaces_no_order`, `market_maker_cancels_all_its_orders_at_once_during_an_overload` and `cancellations_get_four_times_the_share_of_orders`.
