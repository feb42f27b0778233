# An approved activation of unknown rules stopped the venue for good

**Found** by a model-run review, and shown by model-run tests of the core and of the procedures with versions 6 and 99. All four nodes exited, and again at each restart. No release had the version.

**Cause.** Only `qcx submit` checked the nodes' versions. A node that lacks an activated version must stop, because it cannot tell a typing error from a later release.

**Fix.** Two rules:

- A shard rejects a version above max(active, 5) + 1 with `unsupported_action`, in this and every later release. That needs no rules version, because 0.4.0 exits before it signs such a block. An upgrade therefore restarts a venue that 99 has stopped.
- A frontend refuses an activation unless its own release and two of its peers have the version. The peer handshake already carried it. Requiring all peers would give one faulty operator a veto.

**Left.** A faulty operator can relay an approved activation of exactly the next version, and the venue then stops until a release has that. It takes a threshold of the administrators too. Honest replicas would have to decline to log such a request, which changes the ordering rules; `known_issue_relayed_activation_of_the_next_version_stops_the_nodes` shows it. A frontend of 0.4.0 still admits any version.

**Cost.** A venue that skips a release activates each version in turn.

**Tests.** `activation_that_skips_a_version_after_5_is_rejected_and_leaves_the_engine_valid` and `activation_is_admitted_only_if_a_quorum_with_this_node_has_its_version`.
