# Zones of event numbers

## Problem

All keys of an account shared one deduplication floor, which followed the largest numbers. After a bot had used
nanosecond IDs for two minutes, or a gateway's clock ran 10 minutes ahead, the microsecond IDs of every other
client were below the floor. A trade-only key could put the floor near 2^64.
`bot_blocks_clock_numbers_and_counters_only_under_version_1` reproduces all three under rules version 1.

## Options

Only the last was built, and none was timed.

| Option | Result |
| --- | --- |
| A floor per key | An order ID names no key, so a forgotten number could execute again under another key. It also does nothing for a bot that uses the owner key. |
| The client reads `highest_number` and renumbers | A number is public before it executes: cancellations target it, and the gateway stores it. Nothing is left above 2^64 − 1. |
| Merge the smallest gaps instead of raising a floor | It handles accidents. A hostile key can still have tomorrow's numbers merged. |
| Three zones, with the middle one tied to consensus time | Chosen. It needs no client change, so it also protects clients of 0.1.0. |

## Details

With bounded memory, a shard must either forget a used number, which makes its neighbours unusable, or refuse
it. So some numbers have to be reserved for refusal. They are the future microsecond times up to 2096, 0.012% of
all numbers. The cost is that a counter which starts inside them stops after 2^20 events.

The first idea was to limit future ranges. One range is enough for a hostile key: at 50,000 events/s, a day of
consecutive numbers occupies 72 minutes of the clock. The quota therefore counts numbers. With it and the
tolerance of 10 s, the same key can occupy about 1.5 s in a row, or 5% of all microseconds, until it is revoked.

The set of the last event's zone stays inline in the account. An account that uses one zone pays a few comparisons,
and reads no further cache line.

The activation copies the old floor into each zone. Lowering it would unlock an account that is already locked,
but the shard no longer knows which numbers below it have executed.
