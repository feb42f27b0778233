# The deposit of a failed onboarding funded another owner (K4)

**Found** by a model-run test of the venue's controls. With the rejected registration removed from the file, the number's existing owner received 5,000 USD.

**Cause.** The approved deposit named only the account number.

**Fix.** An onboarding's deposit is signed with the condition `owner_key`, which the shard checks. The record stays a plain deposit, so feeds, reports and older clients are unaffected.
`qcx deposit`, and a row without a key, still approve an amount for a number.

**Tests.** `conditional_deposit_reaches_only_the_approved_owner` and `taken_account_number_gets_no_deposit_and_no_second_owner`.
