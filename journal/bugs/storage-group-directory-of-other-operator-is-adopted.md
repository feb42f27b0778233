# A node adopted another operator's votes

Found by a model-run test of storage. With a copy of a peer's group directory, a node voted without rejoining.

**Cause.** Only the data directory named its owner.

**Fix.** Each group's directory has an `owner.toml` too. A directory of an earlier release gets it at its first start, so such a
copy is still not recognized.

**Test.** `qcx`, `cli`: `node_refuses_the_group_directory_of_another_operator`.

**Open.** `known_issue_group_directory_without_an_owner_file_is_adopted` shows the remaining case. The logged voting state names no
operator. Distrusting every log without `owner.toml` would halt a group whose nodes upgrade together.
