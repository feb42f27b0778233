# A safety review of consensus, the shared log and the execution pipeline

A model that wrote none of the code made this review. It read the safety rules, optimistic proposals, stall
handling, the relay quota, the shared write-ahead log, disaster recovery, the execution pipeline and the
thread pool. It did not read the request fetcher, chain synchronization, history or the shard move.
It found no fork and no lost receipt with one faulty operator.

## Fixed

Each fault has a test that failed first.

| Fault | Consequence | Fix |
| --- | --- | --- |
| Disaster recovery looked for credits in stored leaves and the write-ahead log. A lagging shard's credit can be in neither. | A credit could survive without its debit. | It also reads the requests of history's last second. |
| Nothing checked the heights in a recovery plan. | Whoever raised one disabled the check for lost debits. | A node refuses a height that its own tip and the views since then cannot explain. |
| After two lost disks, a replica could propose in view C + 3. A forgotten vote in C + 2 can have led to an optimistic proposal there. | Evidence against an honest operator. | It skips that proposal too. |
| Nothing incremented the checkpoint filter's event count. Its unit test set the field itself. | A large state took no checkpoint while consensus time stood still, which undid the limit of 8,000 blocks. | The stage counts the schedule's replay cost. |
| A checkpoint makes an idle shard produce an empty output. A lagging shard's next checkpoint stored it, unless the replica had skipped the first. | Honest replicas signed different checkpoints of one height. Headers were equal. | Outputs without an effect are omitted. |

## An experiment

The simulator's states are too small to skip a checkpoint, and rarely lag. A temporary build charged 9 ms per
event and let each operator skip other checkpoints. 255 of 600 seeds failed the agreement check. After the last fix above, and with
optimistic proposals and hedging always on, 1,500 seeds and 240 seeds with a shard move passed. That build omitted the
history replay, and ignored the client record if its first violation was about a deadline, because both checkers
took a header's time for that of its events.

## Found by reading, not reproduced and not fixed

- A vote covers the requests of its block, not those of its ancestors. If the only surviving disk voted for a block
  while it lacked a request of the parent, the recovered group stalls. The operators must then recover from a backup.
- A plan's height is checked exactly only by an approver that holds the same tip, and not across epochs.
- After `qcx recover`, a survivor that receives a vote from before the loss only after the group has resumed could commit
  an abandoned block. No receipt can exist for it, because no survivor had its QC.

The first was later [reproduced and fixed](disaster-recovery.md#backups-that-were-taken-under-load). The second remains.
The third did not occur in a scripted test that delivers the old votes at each of six views of the recovery, on 24 seeds. The group resumes only
with both survivors' timeouts, after which neither casts that order vote. The test did trip the checker: the recovered replica's timeout omitted
a QC that only the two lost disks held. The checker already excused that for order votes, and now does for votes, only after `qcx recover`.

## Changed fault tests

| Test | Judgement |
| --- | --- |
| `complaint_is_withdrawn_without_a_new_request` | Its setup sends more orders. The assertion is the same, on 12 seeds, and fails without the mechanism. |
| `order_vote_stops_counting_when_its_sender_may_have_forgotten_it` | As strict. It fails without the mechanism. |
| The 14 pinned seeds | Restored, and they pass: 303, 639 and 712 had no documented replacement. Two of the scripted tests were run without their fixes, and failed. |
| `timestamps.rs` | Stricter, because it no longer retries. |
| `batch_after_a_stall_executes_successors_that_precede_their_predecessor` | The former case remains under rules version 1. |
| `a_restarted_replica_sheds_at_a_smaller_backlog` | The limits doubled and are halved once more, so the threshold is equal. |
| The deferral tests | They follow a faster growth of the limit, and now also check its bound. |
| The gateway's kill test | One added read, and a stricter final comparison. |
| The Python fault tests | The feed test moved to `test_connections.py`. A client timeout grew from 0.3 to 1 s, with equal assertions. The Byzantine tests left with the Python protocol code, and were not matched one by one to the Rust SDK's. |
| The checkers, `phases.rs` and the adversary tests | Renames and added checks. The reference checker skips the new `Tagged` records. |
