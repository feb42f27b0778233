# Tickers were stale, and snapshots of trades were short without saying so

**Found** by a model-run test of the gateway.

| symptom | cause | fix |
| --- | --- | --- |
| `GET /tickers` after a receipt had the previous best price. | It never read the venue. | It has the reader's freshness, like the book. |
| A snapshot of trades was empty during a sweep of 1,500 orders. | The history was ahead of the book, and its 1,000 trades all followed the snapshot's sequence. | The snapshot waits for the book, and is taken again. |
| A snapshot had 0 of 5 trades when the backfill timed out. | Only REST reported `complete_since`. | One function returns trades with their completeness, and the snapshot has that field. |
| 9,000 subscriptions delayed another account's funded order by 3 s. | Each made its own read. | A shard's readers share one read at a time. |

**Cost.** Tickers with a token take a round trip, and a shared read up to two.

**Tests.** "a ticker is no older than its request", `list_says_if_later_trades_have_evicted_its_own` and `callers_that_arrive_during_a_read_share_the_next_one`.
