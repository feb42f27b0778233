# Another client's use of a number releases its successors

**Found** by reading the SDK, and reproduced against scripted replicas. A request with the numbers 1 and 2 is lost, another client uses 2, and the request that waits for 2 executes before 1.
An unchained repeat of an event in flight does the same.

**Not fixed.** `after` names a number, and a shard remembers only that the number is used, not by which request. The client avoids the case for numbers that a program chooses, by keeping one
request in flight. Doing so for automatic numbers too would limit every account to 256 events per round trip, for a collision that needs two processes to pick the same microsecond.

**Failed attempt.** That change was made, and it keeps the order in this test. It also fails at least seven other scripted tests, among them both in which a busy account must resume after an outage, so it was dropped.

**Test.** `false_claim_of_new_numbers_loses_call_order_but_no_event`.
