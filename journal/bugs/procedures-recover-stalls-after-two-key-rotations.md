# `qcx recover` did not resume a group after two key rotations

A model-run test of the procedures found it. One survivor had missed two rotations. The other survivor alone had a checkpoint that passes the
retired committee's blocks, and a download needs two signers, so the group stayed halted.

Until it first votes, a replica that `qcx recover` has authorized now accepts a checkpoint from either survivor. It then offers that checkpoint itself,
which gives the lagging survivor its second signer. The download also no longer ends because the lost peer and one survivor lack the chunks.

## Safety

The second signer only proves that one signer is honest. `qcx recover` already declares both survivors honest, and an honest replica signs only
checkpoints of committed blocks. The lost peer's offers do not count, and the rules for voting are unchanged.

Test: `group_resumes_after_two_lost_disks_if_a_survivor_has_missed_two_key_rotations`.
