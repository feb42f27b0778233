# A key without an account blocked revocations and first orders in another group

**Found** by a model-run test of admission. With 1,000 small requests per second from a stranger, `api-key revoke` failed after 10 s, and so did three accounts' first funded orders.

**Cause.** A group that lacks the key counted its `EnterShard` as anonymous. It needs 81 tokens of the bucket that cheaper requests keep empty.

**Fix.** A logged-in key of the request's entry proof is charged to a bucket of that account. The frontend verifies the proof after admission, refunds a forgery, and counts it as an invalid signature of the connection. The owner key has a bucket of its own, so a leaked grant cannot delay its revocation. A bucket for each proof or key would let one account create any number of them.

**Cost.** Three signature checks in the frontend for each such entry. An account's grants share their bucket, which [a revoked one could exhaust](guards-revoked-key-blocks-grants.md).

**Test.** `entry_is_admitted_despite_anonymous_forged_and_granted_traffic`.
