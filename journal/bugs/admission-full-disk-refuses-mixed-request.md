# A full disk refused a cancellation that shared a request with an order

**Found** by a model-run review of the admission rules. **It is only partly fixed.**

**Cause.** Only a request that held nothing but cancellations passed.

**Fix.** A request with any cancellation passes, within a budget of its own: 1,000 events per account, plus one per second. Pure cancellations keep their budget.

**Left.** Beyond that, a mixed request is refused with `DiskFull`. One signature covers all its events, so a node must store all or none. If it stored all, adding a cancellation to each request
would keep trading open until the disk had no room for any cancellation.

**Failed attempt.** We gave mixed requests the budget of pure cancellations. All 1,000 requests of the test then passed, and so did their 1,000 orders, which fails `full_disk_limits_the_orders_beside_cancellations`.
The two tests send the same requests, so no rule passes both. A larger budget only moves the refusal: each order can be cancelled beside a further one, so mixed requests never end, and the reserve is finite.
Pure cancellations end with the book. A client that is refused can send its cancellation alone, which the test shows to pass.

**In the SDK,** a request that is refused as `DiskFull` and is the first of its chain has its leading cancellations sent again alone. The request itself stays as it is, so call order holds and a cancellation's result completes it there.
Copying a cancellation that follows an order was designed and dropped. A successor waits for the request's highest number, which is then the cancellation's, so the copy would release it before the order.
Such a successor can be that order's own cancellation. `known_issue_full_disks_refuse_a_cancellation_that_follows_an_order_in_its_request` shows what is left.

**Cost.** Those orders execute, and use the disk's reserve.

**Tests.** `full_disks_execute_a_cancellation_that_precedes_an_order_in_its_request`, `full_disk_admits_a_cancellation_beside_an_order`, `full_disk_limits_the_orders_beside_cancellations` and `full_disk_refuses_a_mixed_request_whole_and_admits_its_cancellation_alone`.
