# A client that became `read_only` was told that its executed requests had failed

**Found** by a model-run test of the gateway. The repetition of a filled order got 403, or a FIX rejection.

**Cause.** The permission was checked before the lookup of the client order ID.

**Fix.** The check is part of admission, so the refusal is confirmed against the feed like any other.

**Cost.** Refusing a `read_only` client's request with an ID takes a feed read, and gives `unknown` while the shard stalls.

**Test.** "a read_only client gets the outcome of an executed request" in `order_ids.test.js`.
