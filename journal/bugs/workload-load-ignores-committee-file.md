# `qcx load` ignored `committee.toml`

**Found** by reading the callers of the SDK. Its clients started from the genesis keys, so they trusted a retired key until a node told them of the change.

**Fix.** `LoadTarget` carries the changes to each client.

**Test.** `load_clients_verify_the_committee_changes_of_their_target`.
