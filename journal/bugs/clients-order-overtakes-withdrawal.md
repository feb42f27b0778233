# An order overtook an earlier withdrawal

**Found** by a model-run test of the clients. Both calls started in one iteration of Python's loop, and the nodes paused.

**Cause.** One flush drafted both linked pipelines. The first draft had left its queue and was not yet in flight, so the second saw nothing to wait for.

**Fix.** The flush finds what each pipeline waits for before it drafts any.

**Cost.** None.

**Test.** `events_of_one_flush_keep_call_order_across_authorizers`.
