# Revoking an approved fee tier reported success and revoked nothing

**Found** by a model-run test of the operator's tools. The documented revocation ended with exit code 3, which means revoked, and the approved tier executed afterwards.

**Cause.** A revocation uses up an ID, and each account has its own administrator IDs. The command always used those of account 0. `set-fee-tier` and `collect-fees` use their account's, and the manual mentioned only the second, with an edit of the file.

**Fix.** The revocation names its account, as that of the custodians does. It has no default, because the command cannot know which proposal an ID belongs to, and a wrong guess looks like a success.

**Rejected.** One number space for all administrator events would change which IDs conflict, and where their outcomes are looked up.

**Cost.** The revocation command of 0.4.0 needs `--account 0`.

**Test.** `tier_is_shown_paid_exported_and_removed`.
