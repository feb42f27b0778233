# The console resolves an unknown request by its deadline

## Problem

A page cannot tell a lost request from one that is still in transit. So [an earlier fix](bugs/console-false-not-found-after-reload.md) counted each request's unanswered attempts, and
called it unknown while there was one. That was true, and permanent: a reload during a stall, a gateway that was down, or a click that the browser's six connections never sent left
"Unknown … it may arrive" on the page for good. Cancellations had no ID, because an ID waited for the home shard, so three further rules inferred their outcome from the target's state.

## Options

| option | result |
| --- | --- |
| Assume that an attempt is dead after some time | Not built. A proxy can deliver it later, which was the earlier bug. |
| Repeat the request until it has an answer | Not built. The order would execute minutes after the click, at another market. |
| Close the ID with a record in the venue | Not built. That is the recorded refusal, which [the gateway no longer has](order-ids-per-shard.md). |
| A deadline, then a read of the order | Not built. The read's 404 is a proof only if it began after the deadline by the gateway's clock, and the page would have to know that. Cancellations have no order to read. |
| A deadline, then the same request again | Chosen. It can no longer execute, so the answer is the original outcome or `deadline_exceeded`. |

The answer needs its own code. `not_executed` covers every earlier attempt, also one without a deadline on another gateway, so it cannot come before the request timeout.

The deadline is 10 s after the gateway's time, which the page takes from `/v1/health`. With the browser's own clock, a computer that is 10 s slow could place no order.
A wrong estimate costs no safety: an early repetition is still within the attempt's deadline, and only the gateway decides that it has passed.

Cancellations now have IDs like orders. The attempt count, the lookup of unknown orders and the inference from a target's state are gone.

## A double click on Confirm

The guard against double clicks looked only at buttons. The first click closed the dialog, so the second one reached the book, whose `pointerdown` has no click count.
The book now reacts to `mousedown`, which has one, and which a touch causes only if it is a tap. That also removed the pointer capture that told taps from scrolls.
The guard drops the rest of any click that began on a button, whatever it lands on, so the side and "All pairs" are covered too.

**Tests.** `console_attempts.test.js`, in Chromium. On release 0.3.0, its three double clicks changed the price from 50,000 to 60,000.
