# A withdrawal overtakes an earlier transfer

**Found by** a model-run test of the Python client. The later withdrawal took the funds, and the transfer was rejected.

**Cause.** The debit was queued only after the check of the destination.

**Fix.** The debit is queued at once, but held until the check passes (`held_event.rs`). A failed check, a dropped future or the
timeout removes it.

**Cost.** While a destination is stalled, the same client's later withdrawals and key changes for that account and source wait
for [half of their timeout](clients-stalled-destination-blocks-withdrawal.md). In Python, the first transfer to an unknown pair still takes its position after the search for that name.

**Test.** `test_transfer_keeps_its_position_among_withdrawals` in `clients/python/tests/test_funds.py`.
