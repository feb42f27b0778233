# An old directory halted a later group with the same ID

**Found** by a model-run test of the procedures. A move was abandoned, its group removed from the topology, and "the next unused ID" given to another group. One late operator started on its earlier directory.
The other three accepted that attempt's QC of a higher view and stopped for good, with the moved shards.

**Cause.** A vote and the genesis block name only the group's ID, and nothing recorded that an ID had been used.

**Fix.** Each node keeps the definitions of its latest topology in `added-groups.toml`, and retires an ID whose definition a later topology lacks. Its frontends then ignore that group's readiness. So no certificate forms, an earlier one is not admitted, and no shard freezes.
The new nodes cannot know, because their directories are empty, but the source groups' nodes have seen both topologies.

| other option | why not |
| --- | --- |
| Bind votes to the definition and a nonce | It removes the cause, but changes the vote and the topology file, which needs all operators to stop together. |
| Compare a nonce in the handshake | A faulty operator could still relay the old QCs. |
| Refuse a topology that reuses an ID | An operator who installs an old file by mistake would retire a group that already trades, and could not start the node. Ignoring readiness costs nothing after the move. |

**Cost.** A corrected typo in `shards` also needs a new ID, once nodes have read it. Three operators who erase and initialize a group's directories under an unchanged topology are not detected; the manual allows `qcx init` only once.

**Tests.** `no_shard_moves_to_the_id_of_an_abandoned_group`, and `group_is_retired_exactly_if_a_later_topology_lacked_its_definition` for every sequence of four topologies.
