# A pass over a large archive never ended

This remained of [an earlier fix](storage-deleted-archive-counts-as-history.md).

**Cause.** The scrub read 256 KiB/s, so a pass over 1 TiB took 49 days, and a busy group's archive grew faster.

**Fix.** A segment's pause is at most its share of the archive's heights in 30 days. The sizes of all segments are not in memory, and the heights need none. One read per scan limits the rate to 127 TiB in 30 days at the default segment size.

**Cost.** Above 633 GiB, each group's archive is read once in 30 days. Damage is still unknown until a read, [as in any design](storage-unread-damage-counts-as-stored.md).

**Test.** `pass_over_a_large_archive_takes_a_bounded_time`.
