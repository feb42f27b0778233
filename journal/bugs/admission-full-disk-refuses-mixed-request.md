# A full disk refused a cancellation that shared a request with an order

**Found** by a model-run review of the admission rules. **It is only partly fixed.**

**Cause.** Only a request that held nothing but cancellations passed.

**Fix.** A request with any cancellation passes, within a budget of its own: 1,000 events per account, plus one per second. Pure cancellations keep their budget.

**Left.** Beyond that, a mixed request is refused with `DiskFull`. One signature covers all its events, so a node must store all or none. If it stored all, adding a cancellation to each request
would keep trading open until the disk had no room for any cancellation.

**Failed attempt.** We gave mixed requests the budget of pure cancellations. All 1,000 requests of the test then passed, and so did their 1,000 orders, which fails `full_disk_limits_the_orders_beside_cancellations`.
The two tests send the same requests, so no rule passes both. A larger budget only moves the refusal: each order can be cancelled beside a further one, so mixed requests never end, and the reserve is finite.
Pure cancellations end with the book. A client that is refused can send its cancellation alone, which the test shows to pass.

**Cost.** Those orders execute, and use the disk's reserve.

**Tests.** `full_disk_admits_a_cancellation_beside_an_order`, `full_disk_limits_the_orders_beside_cancellations` and `full_disk_refuses_a_mixed_request_whole_and_admits_its_cancellation_alone`.
