# A Python client never learned a group's new addresses

**Found** by a model-run test of the procedures. With an old file, it could not trade in a group whose four nodes had moved, although the command line could.

**Cause.** It connects only to the groups that it uses, so it reached no node that serves the topology.

**Fix.** While a used group is unreachable and no group has two sessions, it dials one unused group at a time. Dialing all would multiply the connections of
many clients during an outage.

**Cost.** Four more connections after such an outage, which stay open.

**Test.** `on_demand_client_needs_only_the_nodes_of_used_groups`.
