# K16: a standby gateway read the feed only at the first order

Found by a model-run check of client records under faults. That order took over 5 s.

**Cause.** Accounts were followed from their first use.

**Fix.** Every configured account is followed from the start, which costs the memory of an active account for each.

**Open for a gateway that has just started with an empty disk.** A shard forgets a tag after 2 s, and then skips every event whose sender has not read it. Only the feed has the older IDs, so
a gateway that stated a higher tag count without reading them could execute one again. A fix needs a certified index of all tags in the nodes.

**Failed attempts.** A build that sent orders without waiting for the feed still read all 543 kB of 5,000 orders first, because the search for the home shard reads it too.
A second build started an empty cache at the feed's last update, and its first request failed with a broken connection. Even a working version would lack the older IDs and the open orders, from which every report is derived.

**Tests.** `order_ids.test.js`, and the known issue in `startup.test.js`.
