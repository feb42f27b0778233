# A new Python client's first calls overtake each other

**Found by** a model-run test of the clients. With one order per iteration of the event loop, a later one executed first.

**Cause.** The first calls waited for the listing. The first of them to resume marked it as read, and new calls then passed
those that had not resumed yet.

**Fix.** `_resolver.py` keeps waiting calls in one list. When a read ends, it queues their events itself, in order, before
any task runs. A call waits while its shard has such a read, so it also stays behind a call whose pair is still being
searched. Waking the tasks in order was rejected on paper: a woken call can need another read, and would lose its position.

**Test.** `test_call_order_holds_from_the_first_call` in `clients/python/tests/test_listings.py`.
