# A paused gateway executed orders and withdrawals that another had denied

**Found** by a model-run check of clients' records under faults, and by a model-run test of the gateway. A busy gateway got SIGSTOP. A second one answered the repetitions with
`not_executed` or `deadline_exceeded`, and the first executed them when it continued: up to 98 orders or 11 withdrawals in one pause. Without a fault, orders executed up to 20 ms after their `deadline`.

**Cause.** A deadline was turned into a duration, and the duration into a deadline again later. The time between the two extended the request's life. That happened in five places:

| place | time that was added |
| --- | --- |
| The gateway's `create_sender` | Until the call into the SDK, which for a reservation follows a read. |
| The SDK's commands | The wait in the queue of the SDK's thread. |
| `create_request` | An overdue event that no tick had removed yet expired "now" instead of at its deadline. |
| The samples of the nodes' clocks | The driver read its clock before the sockets, so a delay between the two raised the estimate of consensus time. |
| Python | Events wait for the end of the event loop's iteration, which any task can block. |

The command line only sets a timeout for each call.

**Fix.** The caller's thread fixes the deadline on the worker's clock, and `with_deadline` takes an instant. Python passes a time of the extension module's clock. Where two clocks must be read, their order makes a pause
shorten the deadline. The driver reads its clock after the socket.

**Cost.** One more clock reading for each call, and for each readable connection in a poll.

**Tests.** `time_in_the_queue_of_the_worker_does_not_extend_a_deadline`, `overdue_event_gets_no_new_lifetime` and `test_blocked_event_loop_does_not_extend_the_timeout`. The order of the driver's readings has no test.
