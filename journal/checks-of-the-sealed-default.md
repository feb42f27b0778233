# Checks of the sealed default, the salts and the settled debits

All were run by models that had written none of the code.

## Seeds

**The question for a 32-core machine:** do the changed rules for recovery, results and admission keep the invariants on new seeds? Eight shared cores would need hours.

| `qcx-lab simulate` of `f9f7f32c` | seeds | failed |
| --- | --- | --- |
| plain | 7300000..7310000 | 0 |
| `--twins` | 7310000..7320000 | 0 |
| `--move-shard` | 7320000..7330000 | 0 |
| `--disaster` | 7330000..7332000 | 0 |
| `--adversary all` | 7340000..7340300 | 0 |

## Real processes

| commit | part | what held | finds |
| --- | --- | --- | --- |
| `8f0e7cdc` | A record of six interfaces | 11 records with 84,054 calls and 190 faults had no lost or duplicated event, false denial or wrong total. | 6, in funded orders, cancel on disconnect and CCXT |
| `8f0e7cdc` | The operator's tools | 32 random recoveries, 10 runs with lost moves, and 9 upgrades from 0.4.0 with a rollback | 4, of which 3 follow a lost move |
| `8f0e7cdc` | The core near its capacity | 45 runs with 108 million events had no violation. | 2 ways for accounts to stall a group |
| `f9f7f32c` | Funds and recovery | About 16,900 transfers with refunds and pauses had exact totals. 8 credits from the state survived a second recovery. | [A relayed retention height](bugs/storage-lost-move-releases-new-history.md), and [two costs of settlement](bugs/funds-settlement-delays-or-skips-transfers.md) |
| `f9f7f32c` | The gateway and sealing | Two upgrades from 0.4.0 with a rollback and an activation completed all 4,302 calls, 35 of them late. Three records passed, and two on a loaded host failed only checks of time and availability. | [Equal expiries](bugs/guards-expiry-reveals-shard.md), and a regression in cancel on disconnect |

The third row ran on one 32-core machine, because four nodes and a generator need 12 cores of their own. The others shared a host with a load average of up to 145, so **they do not establish the 2 s bound**. Four upgrades had waits of 2.0 to 2.4 s.

## Reviews

Two reviews by reading found no money created or lost, no divergence, and no changed result under rules versions 1 to 5. Four of their finds are fixed: a stranger could get any account shed,
a read of many debits exceeded a frame, a pause could lose a cancel on disconnect, and a read-only token could enter a shard.

These remain:

- **The test of a partition's queue is weaker than before.** Its passing limit is 10 s instead of 6, and the former limit is [an open bug](bugs/ordering-views-time-out-behind-a-queue.md) whose test is ignored.
- The gateway's upgrade test no longer has a pruned order.
- `gateway reset` discards a damaged or outdated cache and reports success.
- A follower's `CommitteeChanges` is not bounded by `MAX_PEER_MESSAGE_ITEMS`.
- `operators_receive_the_same_for_any_two_orders` would fail on a late lookup, and the paused gateway's test on a second stall of 300 ms. Neither was seen.

## Leads that nobody has traced

- A sealed node that was paused for 4 s at high load stayed `not_ready` for about 16 s, before the fix for [a node that sheds alone](bugs/node-that-sheds-alone-never-catches-up.md).
- With 20,000,000 resting orders, all nodes once stalled for 3 s, perhaps on their shared disk.
- At six times a gateway's throughput, its p99 was 26 to 32 s.
- One `unknown_order` without `pair` lost its `receipt_id` after the retention period, in 1,188 repetitions.
- In a sealed group of eight shards on a loaded host, 3,000 funded orders took 2.5 s instead of 1.2 before the concealed reads. Of 8,000, 4,735 timed out, and none unsealed.
- By reading, `is_generated_id` also matches a client's own `cancel-all-` with 32 characters, so that mass cancel is not copied to later shards.
- On full disks, correct refusals came after 3 s, although the manual says at least 10 s.
- A nearly expired funded order may fail the later orders of its batch.
- The repeated move of a group with two sources exits with 3 although it works.
- Two transfers through a gateway of 0.4.0 got 504 during a key rotation.
