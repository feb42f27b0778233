# An older registration blocked the replacement of a stolen key

**Found** by a model-run test of the fix for [stale owner keys](venue-stale-owner-key-takes-later-account.md), which caused it. A registration of the stolen key in a second shard was
proposed offline, and submitted just before a later `set-owner-key`. The replacement was `superseded` there, and the stolen key withdrew.

**Cause.** Under rules version 3, a registration without a time of proposal counted from its execution, which its holder chooses.

**Fix.** That rule is removed: such a registration supersedes nothing, as in 0.2.0. An offline proposal takes the proposer's clock, and `qcx approve` refuses a time in the future.

**Cost.** It reopened [the earlier bug](venue-registration-without-time-supersedes-nothing.md) for registrations without a time.

**Test.** `offline_registration_does_not_supersede_a_later_owner_key`.
