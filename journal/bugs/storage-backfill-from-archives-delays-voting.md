Superseded in part by [voting from a checkpoint](../voting-from-a-checkpoint.md), which ends the wait while all three peers hold all history.

# A slow backfill kept a recovered group halted

Found by a model-run test of the storage fixes; a regression of the [fix for K13](storage-four-disk-replacements-lose-outcomes.md).
After two lost machines and `qcx recover`, a group with 60 MB of archived history stayed halted for 77 s and more.

**Causes.** The replica voted only after its whole backfill, although no quorum existed without it. The backfill ran at 0.7 MB/s:

- A peer answered a miss of its archive cache with an empty response, which the requester charged like a timeout.
- The stopped peer therefore looked no worse than the others, and was asked again and again, for 2 s each.
- The cache fetched 256 KiB per round trip, and fetched again for a record that spanned two cached ranges.

**Fix of the rate.** A peer holds a request until its fetch ends, for up to 10 s. The cache reads up to 8 MiB ahead of consecutive
reads, and joins cached ranges. A peer with two consecutive timeouts is skipped for 60 s, unless the others fail too. Only one
peer is skipped at a time, so a Byzantine one gets at most half of the time.

Seconds from the start of one replaced disk to its vote, with about 30 MB of history in 16 MiB segments. These are single runs of test
builds at a load average of 167 on 32 cores, so they show only that an archive now costs little more than local history.

| peers' history | before | after |
| --- | --- | --- |
| local | not measured | 3.7 |
| directory archive | 4.2 | 4.3 |
| S3 mock with 30 ms latency | 11.8 | 5.5 |

**The halt stays.** No rate removes it: a terabyte takes 5.5 hours at the default limit. With two disks lost, the quorum needs this replica, so either it serves without its history or the group halts.
We built two exceptions and removed both:

- The wait ended by itself after 10 s without a quorum. That reopened K13: each replaced disk served as soon as the next node
  stopped, so four replacements lost history without any halt. A stopped peer does not say whether it is about to lose its disk.
- The wait ended after `qcx recover`, while the peers had no quorum. A replaced disk then served with none of its history, so a serving replica was no longer a full copy.

Now a replaced disk always fetches its history first, and the halt is the cost. The node's own archive or a restored backup shortens it.
If the replaced node restarts during that halt, the end of its backfill no longer suffices: its new rejoin needs all three peers, or `qcx recover`.

The replica also waits if two peers lack a batch and the third does not answer for it. It cannot tell a faulty peer from the holder of the last copy
(`backfill_ends_with_a_gap_only_if_every_peer_lacks_it`). The operators repair or replace that peer, or run `qcx recover` once it is stopped.
That declares the other two honest, so the backfill ends once each has answered 20 times for every missing height without a usable batch. A timeout does not count, and such a gap is not marked as permanent.
On real nodes with two lost disks, we deleted both survivors' archives. The replaced node waited. After the survivors had restarted with empty archives, it voted in 67 s with the 20 batches that were left, and an order executed.

**Failed attempt.** Skipping a peer after one
timeout excluded it for a single lost message, which `retired_keys_cannot_forge_a_backfilled_batch` showed.

**Cost.** Each of the three peers reads ahead, so together they read up to three times the backfill from their archives. Headers of retired
committees are read in descending order, without read-ahead.

**Test.** `qcx`, `cli`: `recovered_group_trades_only_after_the_backfill`, `second_replaced_disk_votes_only_after_a_backfill`.
`qcx-simulator`: `replaced_disk_votes_only_after_its_backfill_also_after_two_lost_disks`. `qcx-replica`: `backfill_after_two_lost_disks_ends_with_a_gap_only_if_both_survivors_lack_it`,
`backfill_response_waits_for_the_archive_until_a_timeout`, `a_stopped_peer_is_skipped_until_the_other_peers_fail`. `qcx-archive`:
`only_consecutive_reads_are_fetched_ahead`. The case of two timeouts with three responsive peers has no test.
