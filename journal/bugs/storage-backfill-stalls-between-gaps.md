# With several permanent gaps, a backfill omitted batches that all peers held

Found by a model-run test of [the fix for one gap](storage-backfill-stops-at-permanent-gap.md). A replaced disk voted without whole ranges of a retired committee's batches.

**Cause.** The requests alternate between the gaps. The empty responses for one gap cleared `has_header_gap` before a request for the other gap had used it.

**Fix.** An empty response clears the flag only if it is for the header chain's target height. A batch still needs two peers.
That failed for uneven gaps, and [a later fix](storage-backfill-omits-batches-between-uneven-gaps.md) removed the flag.

**Cost.** None.

**Test.** `qcx-replica`, `storage`: `backfill_fetches_the_batches_of_a_retired_committee_between_many_gaps`.
