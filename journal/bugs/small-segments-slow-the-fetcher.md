# One log of many small segments slowed its peers' ordering

**Found** by a model-run review of ordering's timers.

**Cause.** The request fetcher visited every incomplete segment of a log in each scan, every 250 µs. Its limit counted only the entries that were due, and a log can have 4,096 segments that are not.

**Fix.** Beyond 256 segments, each visited one postpones the next scan of that log by 1 µs. Other logs, and the requests of a proposal, are not delayed.

**Cost.** The fetches for an honest log with 2,048 incomplete segments, as after a stall, start up to 2 ms later.

**Test.** `log_of_many_small_segments_is_scanned_rarely`.
