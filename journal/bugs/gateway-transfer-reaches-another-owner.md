# A gateway's transfer could reach another owner

Found by reading the code. If [an account number has two owners](venue-account-number-gets-two-owners.md) and both authorize the gateway's key, a transfer moved the funds of one to the other.

**Cause.** The gateway had its own check of the destination, which covered only the key's scope.

**Fix.** It calls the SDK's check, which also compares the owner keys.

**Cost.** One more read, in parallel. An account with different owner keys cannot transfer between those shards.

**Test.** `transfer_owner.test.js`.
