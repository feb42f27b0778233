# A pruned market update ended a shard's market data, or deleted its candles

**Found** by a model-run test of the gateway. A gateway that was cut off while the venue pruned one update answered 503 for that shard's books until a restart, and logged nothing. If it was stopped instead,
its next start dropped all stored trades and candles, and overwrote their file.

**Cause.** The task that followed the feed returned its error to nobody. The history could hold only one contiguous range, and kept the newer one.

**Fix.** A long-running task either stops the gateway when it ends, or is supervised: its error or panic is logged, and it starts again. A book that is not being updated is not served.
The history keeps the older range and records a gap. A candle that overlaps the gap is omitted, `complete_since` is the gap's end, and a ticker has no `last` from before it. A file that does not load is renamed.

**Cost.** Trade files end with the list of gaps. The gap includes up to 2,048 unpruned updates, because the backfill reads whole ranges.

**Tests.** `supervised_task_restarts_after_an_error_and_after_a_panic`, `restarts_keep_every_earlier_range`, `gap_keeps_earlier_rows_and_omits_those_that_may_lack_a_trade`,
and "a pruned market update stops no book and deletes no trade".
