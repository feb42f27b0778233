# A few accounts could displace all orders with cancellations (K19)

**Found** by a review of the admission rules. In a model of the queue, 20 accounts that cancelled at 300,000 events/s got another account's 5,000 orders/s refused.

**Cause.** Each account's cancellations had absolute precedence up to a third of the throughput. A few such shares filled the backlog to the level at which every order is refused.

**Fix.** Precedence is a weight. An account may cancel four times as fast as it may send orders, and at least 1,000 times per second. Both thresholds fall together, so the backlog settles while light senders still pass.

The first fix gave each account a credit of 200,000 cancellations. That ended a lasting flood, but not a burst. The credit and the estimate of the throughput are removed.

**Cost.** Under overload, the guaranteed rate of an account's cancellations falls from 10,000/s or more to 1,000/s. `cancel_all` is one event.
In five simultaneous pairs of small `overload` runs on a busy machine, 100% of the cancels were timely, against 88% to 100% before. A sixth run, beside six other clusters, had 94% against 99.6%, and half the goodput.
The benchmark on separate machines was not repeated.
Displacing all orders still works with one registered account for every 1,000 events/s of capacity.

**Tests.** `burst_of_cancellations_from_many_accounts_displaces_no_order` and `cancellations_get_four_times_the_share_of_orders`.
