# View timeouts diverged after message loss

**Found** by the simulator: in seed 13097320, an order missed the 2 s bound.

**Cause and fix.** [Slow recoveries](../slow-recoveries.md#view-timeouts) describes three causes, whose changes are reapplied as they were. Every replica raises its watermark after a failed view.
A view ends once its QC cannot form. One limit of 500 ms replaces those of 400 and 700 ms, so a replica that timed out early adopts its peers' timeout.

**Safety.** They change only when a replica publishes a true watermark or times out, and both are allowed at any time.

**Cost.** A group whose proposals always need over 500 ms to reach a vote could not commit, where the limit had been 700 ms. That regression [is fixed](ordering-view-timeout-cap-halts-slow-network.md).

**Tests.** `view_ends_at_once_if_one_peer_has_timed_out_and_another_is_down`, `replica_that_timed_out_long_before_its_peers_adopts_the_longest_timeout`,
`replica_without_requests_raises_its_watermark_after_a_failed_view` and `recovery_beside_a_silent_voter_leaves_a_quarter_of_the_liveness_limit`.

## Runs

Other changes have redrawn the failing seeds 13097320, 13086425 and 20019029. So they were also run on `814742e` with only the first ordering fixes applied. They fail without those and pass with them.
Seed 71300015 under `withhold-proposal` still passes. These fixes change timing too, so the scripted tests are the better evidence.

Both model checks pass, and no seed below fails. Only 34003625 needs over 1 s to recover: 1,077 ms.

| kind | seeds | also with [the change to catch-up](storage-replica-never-catches-up.md) |
| --- | --- | --- |
| plain | 3,000 from 30000000 | 5,000 from 34000000 |
| `--twins` | 1,000 from 31000000 | 2,000 from 35000000 |
| `--move-shard` | 600 from 32000000 | 1,000 from 36000000 |
| `--adversary all` | 12 from 33000000 | 24 from 37000000 |
| `--adversary withhold-proposal` | 500 from 71300000 | |
