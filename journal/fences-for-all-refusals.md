# Fences for all refusals

**Problem.** `not_executed`, `overloaded` and `deadline_exceeded` promise that no attempt that any gateway had read ever executes. Their proof was time: the gateway waited for its own timeout, or for the request's
deadline, and assumed that all other attempts had expired by then. That was false if another gateway had a longer timeout, or its attempt had a later deadline or none. It was also slow: an order that the gateway had given up
got its answer up to 8 s later.

**Design.** Each such refusal records [a fence](streams-and-fences.md), as `unknown_order` did. A fence depends on the order of the shard's events alone. It is sent after one read, and again until it is recorded.

| case | rule |
| --- | --- |
| `overloaded` | Its fence is sent at half the timeout, and its answer at the timeout. The limit on waiting refusals then bounds the fences of a flood. Sent at the timeout, 16,000 FIX fences made a WebSocket refusal `unknown` on a loaded machine. A past deadline counts against the rate limit for the same reason. |
| A withdrawal or transfer | It is registered on arrival. It becomes a call only after its reservation, and a fence in between missed it. |
| No known shard | Each shard of the account gets a fence, and all feeds are read again. A gateway that sends such a call to a shard entered since its arrival reads all feeds first. If the refusing gateway did not see the entry, the entry follows the fences, so the other one sees them. |
| `deadline_exceeded` | It still waits 1 s, for an attempt that a gateway reads after the fence but before the deadline on its own clock. |
| FIX | The fence of an unflagged message names its source, and every gateway stores that ID. A flagged message with it never executes, and gets a BusinessMessageReject. Without a fence, FIX refuses nothing that could have executed. |
| A mass cancel of all pairs | An expired step gets no fence, because the answer is then `unknown`. The first version fenced it, and a new gateway that read that fence ended the repetition. |
| The nodes refuse the fence or a recent order, or the account is not in the shard | The refusal waits for the timeout, and at least 10 s. |

**What remained,** until [expiry notices](bugs/gateway-refusal-without-fence-misses-longer-timeout.md). The last row was a proof by time alone. It is wrong if another gateway has a timeout above both 10 s and this one's, and its attempt executes after no fence could be recorded for that long.

| option | result |
| --- | --- |
| No attempt lives longer than 10 s, whatever the timeout | It closes that case. Not built: a long timeout then no longer covers a backlog, such as the 16 s of throttled orders in `throttled_calls.test.js`. |
| Answer `unknown` without a fence | It closes it too. Not built: every order on full disks would be `unknown`, which was a bug of its own. |
| An attempt outlives 10 s only while its queue executes orders, and a refusal needs 10 s without one | Sound by induction over the queue. Not built: the expiry of a call would no longer be fixed at its arrival. |
| A request's `deadline` also caps consensus time | Not built. The fence already covers unequal clocks, and a gateway whose clock lags would refuse deadlines that its own `/time` suggests. |
| Repeat Expired to a flagged message | Wrong. It may retransmit a second, unflagged attempt that is unread in another gateway's socket. |

**Cost.** One standalone tag and one more round trip for each such refusal, with at most 8,192 in flight for an account. A gateway that reads a fence late also ends a repetition that it received after that
refusal, which then gets `not_executed`. A FIX client must send a refused request without flags.

**Tests that relied on the old proof.** The test of a conflict with another shard's ID sent its second attempt within the refusal's former wait of 8 s. With a fence, that attempt could begin after the answer, and was then a new one.
The test now stalls each gateway in turn, and checks both orders. The conformance suite's FIX client repeated conflicting orders with PossResend, and counted the BusinessMessageReject as an undocumented error.
It now treats that answer as an attempt without effect, and omits the flag next time.
