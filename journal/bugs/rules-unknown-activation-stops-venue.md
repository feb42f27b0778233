# An approved activation of unknown rules stopped the venue for good

**Found** by a model-run review, and shown by model-run tests of the core and of the procedures with versions 6 and 99. All four nodes exited, and again at each restart. No release had the version.

**Cause.** Only `qcx submit` checked the nodes' versions. A node that lacks an activated version must stop, because it cannot tell a typing error from a later release.

**Fix.** Three rules:

- A shard rejects a version above max(active, 5) + 1 with `unsupported_action`, in this and every later release. That needs no rules version, because 0.4.0 exits before it signs such a block. An upgrade therefore restarts a venue that 99 has stopped.
- A frontend refuses an activation unless its own release and two of its peers have the version. The peer handshake already carried it. Requiring all peers would give one faulty operator a veto.
- Ordering accepts a peer's request with a version that its release lacks only from a second holder. A faulty operator could otherwise relay an approved activation of exactly the next version.

**Safety of the third rule.** It only withholds a log entry and a vote, as the limits on expiry and relaying do. A request needs two logs. One of two holders is honest, so by induction some honest frontend or a release with that version has accepted the request first.
A request with approvals is never sealed, so ordering can read it. A replica still takes every request of a certified block, and then stops as before.

| option | result |
| --- | --- |
| Never accept such a request | Any client could halt a group with two nodes of 0.4.0, whose frontends admit it even without valid approvals. |
| Pool it, but never log it | Nothing would sequence it, so a faulty operator could fill the pool. |
| The engine requires the operators' signatures too | Exact, but it changes the procedure of every later upgrade. |

**Left.** Once an honest operator runs a release with the version, a faulty one can activate it early, and the others must then upgrade. While exactly one node runs 0.4.0, a client can stall that node's log until its request expires, which counts as one fault.
`activation_of_a_later_version_stalls_the_only_log_that_holds_it` is expected to fail. Accepting such a request without valid approvals needs the administrators' keys in ordering, also the future ones.
Pooling it without logging it leaves a predecessor in one honest log, with which a faulty operator could release a successor at an old time. Neither was built.

**Cost.** A venue that skips a release activates each version in turn.

**Tests.** `activation_that_skips_a_version_after_5_is_rejected_and_leaves_the_engine_valid` and `activation_is_admitted_only_if_a_quorum_with_this_node_has_its_version`, and in the simulator `relayed_activation_of_the_next_version_stops_no_node`.
