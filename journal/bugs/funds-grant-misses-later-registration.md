# A grant's first plain order in a shard that was registered later was unauthorized

**Found** by a model-run test of keys. **It is only partly fixed.**

**Cause.** A registration by the custodians installs no grant. Transfers, totals and funded orders make the entry themselves, but a plain order reads nothing first.

**Fix.** After a denial, Python calls `enter_registered_shard` until it has succeeded once, and sends the call again under the rule of a tick change: only if no later call of the account has started.

**Still open** for an earlier one of concurrent calls, whose second event would pass its successors, and in the Rust SDK, the command line and the gateway, where the caller makes the entry.

| option | result |
| --- | --- |
| Read the key's scopes before its first event in each shard | One more round trip for every client, and a key without `read` cannot do it. |
| The custodians make the entry with the registration | They would need the account's own numbers, and a new authorization in both shards. |

**Cost.** A denied Python call outside shard 0 first makes up to three reads and an entry.

**Tests.** `test_single_order_of_a_grant_enters_a_shard_that_was_registered_later` and `test_known_issue_grant_misses_a_shard_that_was_registered_later`.
