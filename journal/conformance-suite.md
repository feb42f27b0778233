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

## The checks in full

`.ci/checks/conformance` runs one set of scenarios through the Rust SDK, Python, the command line, REST, WebSocket and FIX
at once, on real nodes with two groups. It takes about two minutes after the build. Each interface has its own account, and
they trade with each other. They place, replace, cancel and read orders, exceed the dynamic band, trigger stops, repeat old requests, and reuse IDs for other requests.
The four interfaces that can withdraw and transfer do that too, and those of the gateway also use one ID in both shards.

Meanwhile, nodes are killed, paused and erased, and all four are killed at once. The gateway restarts, loses its disk, fails over
to a second gateway, and returns from an old disk while the second is paused. Finally two gateways serve the same accounts through a stall.
The FIX client resumes its session unless the gateway's disk is new. Every attempt and its answer is then compared
with the account's certified feed:

| check | what must hold |
| --- | --- |
| documented answers | A valid request gets no error such as `unknown_order`. |
| finality | Each outcome, also that of a repetition, equals the first execution in the feed. |
| at most once | Each ID executes at most once, and no other event executes. |
| shared IDs | A withdrawal's ID executes in at most one shard. A conflict between shards has a cause, and counts as a denial. |
| no false denial | After "not executed", only a later attempt can execute the request. A FIX refusal answers only an attempt without PossResend, on its own connection. |
| expiry | A request does not execute after its last attempt has timed out, by its batch's time. This includes disconnected clients. |
| call order | The requests of a WebSocket or FIX connection execute in the order of sending, also pipelined cancellations. |
| reads | A read returns a committed state that is no older than the client's earlier results. |
| streamed fills | WebSocket, FIX and a REST client that polls from the newest time get every fill once, with the time of its match. |
| balances and supply | Balances match the feeds, and each node's audit finds the deposits minus the reported withdrawals. |
| candles | The last gateway's candles match the accounts' fills. |

Each interface must make progress after each fault, but the suite does not check the 2 s bound. To add an interface, implement
`Adapter` in `conformance/adapters`. After a failure, the attempts, feeds and logs are in `target/conformance/run`.
