# A refused `apply` had installed the new keys

A model-run test of the operator's tools found it. Three original disks came back after the approvals. `apply` refused them, but the nodes then
ran the abandoned chain with the new keys.

Opening a data directory needs keys that match `committee.toml`, so `apply` wrote both first. It now opens the directory with whichever key
files match, and checks everything. It then writes `committee.toml`, the disks and the keys, in that order, so an interrupted participant cannot start.

Test: `refused_steps_sign_no_second_version_and_replace_no_key`.
