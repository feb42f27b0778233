# A crash during the first start after a recovery

## Problem

A replica that began with an empty disk fetched the former chain and voted within milliseconds, before its history held those blocks. If it crashed after the anchor had committed, it never voted again. The recovery retires three keys,
so once two peers report a commit in the new epoch, a replica refuses the former committee's QCs. It passes them with the anchor's checkpoint, but that needs a certified header and two holders, and so the crashed replica itself.

On real processes the window was about 0.25 s. The simulator's disaster scenario reached it in 1 of its first 60 seeds. It has a second form without any restart: with four participants, the third voter fails between its vote and its
header, and the fourth, which lags, cannot reach the anchor.

## Options

| option | result |
| --- | --- |
| Trust the former committee until the replica itself has reached the anchor | Not built. A participant that starts late would accept a chain that retired keys have forged. |
| Verify the former blocks by their hashes, down from the anchor | Not built. Catch-up goes upward, so it would hold the whole gap in memory. |
| Write the fetched blocks to the write-ahead log | Not built. Their requests would still be on one disk only, while new receipts depend on them. |
| Accept a retired QC that two current peers have sent, as a dedicated group does | Fixes the second form. It is not enough if both replicas that began empty crash, because one peer then has the chain. |
| Vote only once history holds every committed block | Fixes the first form, but not the second. |

The last two are implemented. Both apply only while the replica's block tree holds an uncommitted anchor with its QC, so no other run changes. Without the QC, [a faulty leader could start the wait](review-of-recovery-and-formats.md).

## Safety argument

Waiting longer before the first vote removes behaviors and adds none. It cannot deadlock: above the stored height, every participant's log has only the QCs of the parent's path and the same highest commit, and replicas sign headers without voting, so three participants
certify and store the same blocks. The first version assumed that equality, and 1 of 400 seeds deadlocked: two replicas committed by QCs in their logs that no heartbeat announced. The blocks above those enter the log with the first vote, together with their QCs, and a QC in the log is not checked again. A dedicated group before its move executes nothing, and already logs its committed blocks.

Of two current peers, one is honest, and serves only QCs that it has verified or stored. The replica still verifies the signatures, and still refuses an earlier epoch's QC at or above the anchor's view. So it accepts no QC that an honest replica has not accepted.

When the anchor commits, two honest replicas therefore hold the former chain durably, and every other participant can fetch it from them.

If fewer than two voters hold the former chain, `apply` now [stores it in each voter's log](anchor-votes.md). The rules above remain for the other case, in which one of two holders can fail.

**Tests.** `qcx-simulator`, `simulation`: `group_resumes_after_the_nodes_that_began_empty_crash_at_the_anchors_commit` fails without the wait, even with the confirmation.
`late_participant_replaces_one_that_fails_between_its_vote_and_its_header` failed before both.
