# Review of the speed and funding changes

A model-run review of `de21db26..bc3981f2`, by a model that wrote none of it. It read the code and the safety arguments, and ran only the command line, to reproduce
two finds. It ran no test, sweep or benchmark. It did not read the write-ahead log's parity page, streams in the gateway, market data, the round length, index partitions or the history stream.

## Finds

| | find | state |
| --- | --- | --- |
| 1 | **A heartbeat claims complete history without proof.** `Recovery::has_complete_history` follows `OrderingInput::Backfilled`. `report_backfill_end` sends that before the archive is listed, and also when no peer can fill a gap, and nothing withdraws it. `qcx doctor` then approves the replacement of the last copy. A model-run test found the first case. | Open at `bc3981f2` |
| 2 | **A funded order was rejected although the account could pay.** IDs are per shard, but the SDK's debit number omitted the destination. With 1,000 USD in shard 0, `--auto-fund --id 1` opened a buy of 100 in shard 1, and got a final `insufficient_escrow` in shard 2. No money was lost. | Fixed in `87427c65` |
| 3 | **Narrowing a grant restored a revoked key.** After `api-key revoke --shard 1`, an `api-key add --shard 0` with fewer scopes raised the grant's version, and the key was valid in shard 1 again. | Fixed in `6172f648` |

Four smaller points come from reading alone.

- Scopes combine across shards. A trading grant that also has `withdraw` in one shard can move the funds of all shards there, and withdraw them.
- A revocation in one shard holds only if that shard has received the latest grant. If the grant's entry is still pending there, the key can make that entry itself. A revocation in all shards has no such gap.
- The SDK's funding debits start at 2^63, in the zone whose floor has no upper limit. A trading grant that fills the zone's 524,288 ranges can raise the floor above them, and the floor outlasts its revocation. Funding from that shard then fails in the SDK.
- A `FundingPosition` waits only for its direct predecessor. An order that the gateway refuses drops its position at once, so its successor can be funded before an earlier order. The [rounds](one-balance.md#rounds) have since fixed that.

A model-run test found further faults of funded orders during stalls and after timeouts, which this review had missed. [One balance](one-balance.md) covers them.

## Arguments checked

**Entries and grants.** A proof binds the account, the destination and shard 0's group, needs current signers, and applies only above the shard's last entry. So the entry that follows a revocation voids every earlier proof, in either order.
A key that the shard lacks is authorized only for an entry that succeeds. An owner replacement clears the grants, and a proof must name both the owner and that replacement. An entry keeps a freeze that preceded it. `withdraw` still needs its own scope.

**Money.** Funding adds no engine action that moves money. A move is a `transfer_out` under a derived ID and a `transfer_in`, which the destination credits once per transfer index. The lists of recent transfers affect only reads.

**Earlier rules.** The new actions are skipped before metering and authorization, no grant can exist, and the lists and the owner replacement are recorded only under `Capability::Grants`. `may_cross_shards` is then the former check of the withdraw scope.

**The pipeline and the lag rule.** A header covers a batch only after it is hashed, and omits a running batch only on a lower bound of its duration. Each counter names its batch and never decreases, so a mix of old and new counters is still a lower bound.
The formula uses the rules at the batch's start. While the batch that activates version 5 is unreported, its shard lags, so the late `nominal_queue_height` changes nothing. A checkpoint stores `published_end` also without outputs.

**Staggered checkpoints.** Only the postponement is local, and the schedule in a checkpoint depends on the blocks alone. A checkpoint makes an idle shard execute an empty batch on one replica only. That batch has no duration,
and is published with its predecessor or in its own header, so it changes neither a header nor a later `published_end`. A peer that does not vote or is behind ends the turns.

**Verification.** The verdict rule is unchanged: a replica's own check, or two attestations of the whole digest. A cursor is a hint that is compared with the whole key, and so is the key cache's slot. A request buffer stays below the 64 KiB of its offsets.
The `expect` on a key's bytes cannot fail, because the library's `VerifyingKey` decodes any 32 bytes. The SDK uses a cached outcome only after a certified duplicate, for the same number space, key and epoch.

**The overload controller.** The memory bound applies outside the measurement period and the burst's allowance. It counts the same backlog as before, and both thresholds are 0 at `max_backlog_events`.

**A stopped peer's clock** (`cccebd24`). An expired report is left out of both the first offset and each later confirmation. Stored log clocks need no expiry, because an honest one was confirmed.

## Changed tests

No limit was raised, no seed was changed and no released fixture was regenerated. The review compared every removed or changed line of a test, and the lines that were added to existing tests.

### Weaker than before

| test | what it no longer checks |
| --- | --- |
| `header_does_not_wait_for_the_job_of_a_lagging_shard` | It now runs only under rules version 4. Under version 5, the default, no test requires that a header passes a running batch. |
| `slow_shard_sheds_only_the_orders_for_that_shard` | Its slow shard got a reader, so that each job has one block. A slow shard without a reader has jobs of many blocks, and that case is not tested. |
| "a refusal writes nothing", now "a refusal binds no ID, and only unknown_order writes a fence" | The `unknown_order` moved behind the comparison of records. Nothing asserts that it writes a fence, or nothing else. |
| "transfers that a kill interrupts ..." | The gateway's refusal of a destination that the key cannot enter. The SDK and Python tests kept theirs, with a local key. |
| `large_state_takes_a_checkpoint_after_many_events_or_blocks_without_elapsed_time` (deleted) | The unit tests that replace it do not run the execution stage. `blocks_that_do_not_advance_the_time_get_a_checkpoint` now has 1,000 events per block instead of none. |
| `maps_match_btree_map` | The map's length, whose method is gone. It compares the first entry instead. |

`orders_wait_for_about_the_lag_of_a_replica_that_the_quorum_needs` is unchanged but marginal. With heartbeats of 4 more bytes it took 8.3 s against a limit of 8 s, and it passes because the new flags share one byte.

### As strict, about a narrower promise

| test | what users lose |
| --- | --- |
| "a fill that races with a replace cannot exceed OrderQty" | A replace that directly follows its order is now rejected after a fill. It was accepted. |
| `test_trading_calls_withdrawals_and_transfers_share_one_call_order` | A cancellation can pass an earlier withdrawal, so the test awaits that withdrawal. |
| "a client without can_withdraw ...", now "a client without the permission ..." | Any client that is not `read_only` can transfer, under any rules version. |
| "consensus time returns to the corrected clocks", now "two wrong clocks are reported ..." | The former scenario, four wrong clocks, is a stated limit and not fixed. |
| `damage_is_never_taken_for_the_end`, now two tests | One damaged page is repaired. Two in the last write are detected only after the end marker. |
| `replaced_disk_votes_only_after_its_backfill`, `replaced_disk_finishes_its_backfill_first_if_a_peer_stops` | The first replaced disk votes without history. That promise depends on find 1. |
| `light_loads_are_limited_by_cost_and_heavy_ones_by_time` | A small state under a light load also skips every second checkpoint. |

### As strict or stricter

- Four expected failures became ordinary tests: the delay step, the cancellation behind the other authorizer's refusal, the idle gateway, and the count of index files.
- The four tests of the delay limit kept their loads and limits. `relayed_share_covers_only_the_heaviest_peer` went with its mechanism.
- `mass_cancel_delays_only_its_own_shard_and_only_under_rules_version_2` runs under version 4, and has a counterpart for version 5. The test of random job orders runs under both, and also delays results.
- The test of a trade's time under a later header cancels 50,000 orders instead of 30,000, because fewer no longer lag under version 5. Its assertions are the same.
- The cost limits fell. The log's tests of torn tails and power losses, the SIGTERM test, the `header_time` test and the command line's balance test check as much or more.
- Only the setup or the form of the same assertion changed in `only_valid_signatures_are_attested`, the two FIX tests that wait behind an invalid price, the checkpoint fixture `SNAPSHOTS`, the two tests of forged history, and the transfer tests that use a local key.
