Superseded by [the account registry](../account-registry.md).

# An onboarding with the next `--id` silently deposited nothing

**Found** by a model-run test of the venue's controls. The first file used IDs 1 and 2, so equal deposits under `--id 2` were repeats, and the summary called them applied.

**Cause.** An account's events take consecutive IDs. A record does not name its file, so an equal deposit of another file looks like a repetition.

**Fix.** The IDs stay, and ranges may no longer touch. If an account's first event is a deposit, `qcx submit` looks up the preceding ID, and refuses the account if that holds an event which an onboarding
puts directly before the deposit. It also refuses while the deposit's ID is unused. Otherwise a later repetition would be ambiguous, and the file could take the ID of an interrupted onboarding.
In the other direction, an event that executed before its predecessor in the file is an ID conflict. [Files of earlier releases](venue-repeated-funding-file-is-denied.md) skip the lookup.

**Cost.** One read per account that is only funded: 20,000 took 3.8 to 4.0 s instead of 2.5 to 2.6 s, in three alternating runs on a loaded machine. A funding file with the `--id` directly after a registration is refused, although it would have been harmless.

**Still open.** `qcx deposit --id 2` of an equal amount reports the onboarding's deposit as its original outcome. After `qcx register --id 1` and `qcx deposit --id 2`, the shard has the same records, and there that answer is required.
An attempt applied the lookup to single deposits too. It flagged this case, but also refused the deposit after `qcx register --id 1`, so every program that counts its IDs upwards would break.
`separate_commands_with_consecutive_ids_execute_once` failed, and the attempt was undone.

**Failed attempt.** IDs that are 1,000,000,007 apart removed the overlap. So that a command repeated after the upgrade would not deposit twice, an event was refused if an equal one had executed under its
consecutive ID. A model-run test broke both parts: a repetition with the `qcx` of 0.2.0 deposited twice, and the refusal kept an interrupted onboarding from completing after a file with the next `--id`.
It was reverted. Any other allocation deposits twice against released programs, and with this one the two events have the same number and record.

**Tests.** `onboarding_does_not_continue_the_ids_of_another`, `onboarding_does_not_count_the_deposit_of_a_file_with_a_higher_id` and
`known_issue_deposit_under_an_id_of_an_onboarding_counts_as_its_repeat`.
