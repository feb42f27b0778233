# A node adopted another operator's votes

Found by a model-run test of storage. With a copy of a peer's group directory, a node voted without rejoining.

**Cause.** Only the data directory named its owner.

**Fix.** Each group's directory has an `owner.toml` too. The groups of an earlier release's data directory get it once, together, and
`groups.claimed` records that. After it, and in a new data directory, a log without an owner has come from elsewhere. It is refused until the
operator adds the `owner.toml` of the data directory that it came from. **Cost.** That step, when a group moves during an upgrade.

**Test.** `qcx`, `cli`: `node_refuses_the_group_directory_of_another_operator`, `moved_group_directory_needs_the_owner_file_of_its_origin`.

**Remains.** `group_directories_of_an_earlier_release_belong_to_the_owner_of_their_data_directory`. No file of an earlier release's group names its operator, and two
operators' files can be equal: a log holds views and the quorum's blocks and certificates, and checkpoints are the same on all replicas. So any check that refuses
every such directory also refuses some node's own. 
**Failed attempt.** The upgrade set every such log aside, so that its replica rejoined as one that may have forgotten its votes. All nodes upgrade together, so no quorum was left:
in `nodes_resume_from_stored_data_directories` and `first_release_upgrades_to_the_latest_rules`, no node was ready after 120 s. The earlier release adopts such a directory too.
