# Raising the topology's version disconnected clients of 0.3.0

**Found** by a model-run test of the upgrade. Between the nodes' upgrade and the activation of rules version 5, an address change made every earlier client lose all four nodes.

**Cause.** Nodes sent `Topology` on every connection, and protocol 1 cannot decode it.

**Fix.** A connection gets it only once its protocol is known to be 2, by the venue's rules or by its `Hello`.

**Cost.** Before that activation, a current client gets the topology one round trip later.

**Test.** `topology_goes_only_to_clients_whose_protocol_has_it`.
