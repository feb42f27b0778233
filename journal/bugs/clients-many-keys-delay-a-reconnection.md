# The logins of 100,000 keys delayed every order after an outage

**Found** by reading the code, for [a million accounts](../many-accounts.md#steps-that-grew-with-the-number-of-accounts). At 1.2 s of signing per node, a client that had lost its quorum needed 3.6 s before its first order.

**Cause.** A session opened only after all its logins, and the node verified them before it read the first request.

**Fix.** While requests wait for a session and over 4,096 logins remain, it opens at once. A key logs in just before the first request, read or lookup that needs it, at all nodes of the group, with [the check for an order that overtakes it](../many-accounts.md#an-order-that-overtakes-its-login).
The others follow in steps of 64, with at most 512 unacknowledged, so a request waits behind no more. The third session reads every feed from history, so a feed's key logs in before that read, as for a new subscription.

| option | assessment |
| --- | --- |
| One `SharedLogin` for the nodes that reconnect together | A third of the signing, but the nodes still verify 100,000 signatures first: 1 to 4 s. |
| A token that resumes a session | A restarted node would have to store the logins, or trust its peers'. It also changes the protocol. |

**Cost.** An idle key without a subscription gets no live results until its turn. At a round trip of 50 ms, 100,000 keys take 10 s. If all keys have a pending request, each still needs one signature first.

**Test.** `order_after_an_outage_does_not_wait_for_the_logins_of_idle_keys`, with 5,500 keys and scripted nodes. 100,000 keys were not timed on real nodes.
