# A retired operator's topology still counted

**Found** by a model-run test of the procedures. A faulty operator served a false topology and was replaced. Later another served it alone, and a running gateway adopted it and reached no node.

**Cause.** The client kept each operator's highest offer forever. "Two operators, so one is honest" holds only for statements of the same time.

**Fix.** A node's topology, readiness reports, and announcements of a move or a group's start now end with its connection and with a change of its seat. Its later topology replaces its earlier one, whatever the version.
Nodes repeat their topology and starts on each connection, so nothing is lost.

**Cost.** Two operators must be connected at the same time to confirm a topology or a start.

**Tests.** `claim_of_a_retired_or_disconnected_operator_confirms_no_later_one` and `later_topology_of_a_node_withdraws_its_earlier_one`.
