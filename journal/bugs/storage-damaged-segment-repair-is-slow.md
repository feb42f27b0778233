# A truncated old segment was repaired at one batch a second

Found by a model-run test of storage. After two seat changes, the node stayed unready for minutes.

**Cause.** The header chain started at the record above the gap. That one was damaged too, which counted as a failure of the peer.

**Fix.** The search continues to the first intact record.

**Test.** `qcx-replica`, `storage`: `truncated_segment_of_a_retired_committee_is_repaired_in_seconds`.
