Partly superseded by [Zones of event numbers](event-number-zones.md).

# The deduplication window

## Problem

The starting design keeps a floor and the W largest used numbers per account and shard. One W must
serve two cases. A market maker sends 50,000 events/s and resends a refused order seconds later, which
needs W near 500,000. A venue has 200,000 account-shards, and its memory must stay flat.

## Options

The sizes are calculated, not measured.

| Option | Result |
| --- | --- |
| Sorted numbers, W = 500,000 | 8 B per event: 2 MB/s at peak, towards a bound of 800 GB. |
| Bitmap above the floor | Small for a counter. One jump, such as a timestamp, evicts the whole window. |
| Ranges, fixed W | Nothing for a counter. But one counter shared by several shards already has gaps, and then it is 16 B per event, worse than the first option. |
| Delta-encoded ranges, W from the account's rate | 1 to 4 B per range for usual gaps. At 2 B, two periods of peak traffic are 60 MB, and 128 ranges for each account-shard about 100 MB with chunk overhead. |

The last one is implemented. Every 60 s of consensus time, an account keeps 128 ranges plus one for
each event of the period. The first idea was to raise the floor to the highest number of the previous
period. One outlier, such as `u64::MAX`, would then cut the window to its minimum in every period.
Counting events has no such case.

Weak points: an account is trimmed only by its own next event, so one that stops after a burst keeps
its ranges. An insertion into a full chunk, or between two, re-encodes them and can shift the chunk array.

## Consequences for funds

A floor lets any key that can use numbers make all numbers unusable, by using enough of them near
`u64::MAX`. In one number space, a leaked trade-only key could block its own revocation and every
withdrawal permanently. Withdrawals, transfers and key changes therefore have their own space.

A transfer's credit cannot depend on a floor, because the source has already been debited. Transfers
are numbered consecutively per pair of shards, and the destination keeps them in a range set that is
never trimmed. Its size follows the number of uncredited transfers.
