# An older registration blocked the replacement of a stolen key

**Found** by a model-run test of the fix for [stale owner keys](venue-stale-owner-key-takes-later-account.md), which caused it. A registration of the stolen key in a second shard was
proposed offline, and submitted just before a later `set-owner-key`. The replacement was `superseded` there, and the stolen key withdrew.

**Cause.** Under rules version 3, a registration without a time of proposal counted from its execution, which its holder chooses.

**Fix.** That rule is removed: such a registration supersedes nothing, as in 0.2.0. An offline proposal takes the proposer's clock, and `qcx approve` refuses a time in the future.

**Still open.** A registration without a time, from a file of 0.2.0 or a program that omits the condition, is not protected against an older unused `set-owner-key`. The shard cannot tell
which of the two was decided first, so one of the two cases must lose. This one needs the custodians to approve a key for an account that does not exist. A slow offline clock has the same effect.

**Tests.** `offline_registration_does_not_supersede_a_later_owner_key`, `registration_supersedes_only_the_owner_keys_that_were_proposed_before` and
`known_issue_registration_without_a_time_supersedes_no_owner_key`.
