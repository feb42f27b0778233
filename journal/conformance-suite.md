# One suite for all interfaces

Chaos runs checked the promises only through the Rust SDK. The other interfaces had separate tests, and none of those lost the
gateway's disk. The suite now runs one set of scenarios through six adapters, which follow the user documentation.

It is in Python, because that needs only one helper process, for the Rust SDK. The alternative was to extend the checker of
`qcx-lab`, which identifies events by their numbers. A gateway chooses those itself, so a double execution would look like two
valid events. Here each request has a quantity that is unique in its account, and the check counts that quantity in the certified feed.

| first run, before the gateway's IDs were replicated | REST | WebSocket | FIX |
| --- | --- | --- | --- |
| certified answers | 6,007 | 6,294 | 5,558 |
| violations of at-most-once | 650 | 584 | 521 |
| outcomes that differ from the original | 419 | 365 | 319 |
| errors for a valid request | 200 | 237 | 232 |

That run missed the known [late executions](request-expiry.md). Its workers were all closed-loop, so each had one request in the stall,
and retried it. Adding orders that are sent on a timer and never retried exposed 19 to 44 of them in each interface except the command line,
which sent nothing during the stall.

The read check also failed for every interface at first. That was the checker's fault: it ignored self-trade removals.
