# Retired keys can forge an offline receipt, and approvals had no revocation (K21)

Both were known limits of the design.

**Forgery: no fix is possible.** A verifier that has only the genesis file and a receipt must accept a true receipt of an early committee. Three of that committee's keys can sign the same kind of
statement later, and nothing in the verifier's input says when. Key-evolving signatures would help only if operators erase old keys, and the premise is that they did not.
`qcx verify` reports retired signers once it knows a later committee, and a custodian's `--key` confirms a withdrawal in the venue's history.

**Revocation.** An approval covers one event number, and a number executes once, so the approvers revoke it by using that number for an event that is rejected. A new action would do no more.
The procedure is now in the manual. The number of a `collect-fees` belongs to the receiving account, so its revocation needs one edit of the unsigned file (`fee_collection_is_revoked_in_its_receiving_account`).

**Tests.** `using_the_id_of_a_proposal_revokes_its_approvals` and `only_the_committee_file_shows_an_offline_verifier_that_signers_have_retired`.
