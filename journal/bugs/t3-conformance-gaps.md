# T3: gaps of the conformance suite

A model's review found that the suite had one active gateway, did not check call order, reset its FIX session at every Logon, and checked
expiry with a tolerance of 1 s and only for connected clients.

It now has a phase with two active gateways, pipelined cancellations, a check of call order, a FIX session that resumes with
ResendRequests, and an expiry tolerance of 50 ms. A disconnected attempt may execute until one timeout and 1 s after the disconnection or the gateway's pause.

Expiry is still judged by the batch's time, so the suite cannot see a block that was proposed before a stall and committed after it.

One run on an overloaded machine hung without a report. The probable cause, not confirmed, is a worker whose cancellation `asyncio.wait_for` swallowed
after a failure. The workers are now also told to stop in that case.
