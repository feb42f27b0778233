# Three accounts could displace all orders with cancellations (K19)

**Found** by a review of the admission rules, and listed as a limit.

**Cause.** Each account's cancellations had precedence up to a third of the throughput, whether or not it had anything to cancel.

**Fix.** Precedence spends a credit of 200,000 cancellations, which the account's admitted orders refill, and time at 1,000 per second. Without credit, a cancellation competes like an order.
A lasting flood with precedence now needs one registered account for every 1,000 events/s of capacity. A burst from many accounts still displaces orders while it executes.

**Cost.** Under overload, an account that cancels over 200,000 orders one by one waits longer for the rest.

**Test.** `flood_of_cancellations_within_the_allowance_loses_its_precedence`.
