# Trades and candles after a gateway restart

The gateway built candles from the trades that it had seen. After a trade of 5 at 100, a restart and a trade of 1 at 90, the
hour's candle had an open of 90 and a volume of 1. Reading the code showed two more causes of a partial candle. The oldest
merged candle lost its evicted seconds, and an error of the book's follower reset the history.

| option | assessment |
| --- | --- |
| Store candles on disk | Fixes a restart, but not a lost disk or a second gateway. |
| Replay each feed from index 1 | Unbounded, and the newest candle comes last. |
| Keep candles in the shard's state | Any age is one read, but every fill on every replica pays for it. |
| **Read the feed backwards in ranges, up to a limit** | The newest candles come first, and nothing is stored. |

Only the last was built. A range of the feed reduces to trades and candles that merge with the next range, so memory does not
depend on the limit. The history knows the time from which it is complete, and omits earlier candles. A `complete: false` field
would have kept them, but existing clients would ignore it and use wrong values.

The backfill has its own SDK client, because subscriptions of one client share a cursor and a thread. It starts at the first
request for history, so a gateway that only trades costs the nodes nothing. It reads at most two ranges at once, and idles for
as long as each range took.

With 6,580 updates, the first request after a start took 1.44, 1.15 and 1.20 s, and the next 5 ms (development build, load average 30
on 32 cores). The effect on order latency was not measured. The limit of 100,000 updates is a few minutes of a busy shard, so
there a new gateway omits the current hour's candle. A disk cache or candles in the shard's state would remove that.
