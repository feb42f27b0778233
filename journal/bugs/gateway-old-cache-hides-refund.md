Superseded by [order-ids-per-shard.md](../order-ids-per-shard.md).

# A cache of an earlier build hides a refund (open)

**Found** by a model-run test of the gateway. Under `84111f2`, a transfer's credit overflowed the destination's supply, and the transfer was refunded and pruned.
That build answered its repetition with `expired`. After the upgrade, the answer is `unknown` for as long as the destination cannot take the credit. No funds are affected.

**Cause.** The gateway [records a refund](gateway-refunded-transfer-stays-unknown.md) when it applies the update, and it does not apply a cached update again.
Since [another fix](gateway-pruned-transfer-hides-its-credit.md), a pruned transfer without a confirmed credit is `unknown`.

**Not fixed.** No attempt was made. A fix must read the old part of the feeds again, and a forced rebuild of every cache would lose the FIX sessions' numbers.
Restoring `expired` would hide a missing credit again. The changelog asks the affected operators to delete `cache` once.

**Tests.** "known issue: a cache of 84111f2 reports a refund" and "a refund is reported once the cache of 84111f2 is deleted" in `upgrade.test.js`.
