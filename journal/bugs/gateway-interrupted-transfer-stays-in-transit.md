# A running gateway left an interrupted transfer in transit

**Found** by a check of clients' records. A repeated CCXT edit got a final `InsufficientFunds`, and a repeated funded order left its debit uncredited.

**Cause.** A gateway completed transfers only at its start and after its own errors. A closed HTTP connection dropped the credit, and CCXT counted only available funds.

**Fix.** A transfer runs in its own task. A gateway completes the transfers between two shards 2 s after it reads another gateway's debit there, or after a funded order that follows any debit. An edit that needs funds in transit raises `ExchangeNotAvailable`, and keeps its ID.

**Options.** Completing every debit would interfere with a program that credits or refunds its own.

**Cost.** One read of those shards every 2 s while such debits occur. A transfer that takes over 2 s can be credited by another gateway, and then has no `credit_receipt_id`.

**Test.** "a running gateway completes the transfer of a gateway that has stopped", "a funded order that needs no move completes an interrupted one" and `test_edit_that_needs_funds_in_transit_keeps_its_id`.
