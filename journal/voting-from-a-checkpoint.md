# A replaced disk votes from a checkpoint

**Problem.** A replica with a new disk voted only after it had copied all history, one request at a time, at 11 to 36 MB/s. In a model-run test with 26 million events, a second fault 8 s after the replacement stopped trading for 60 s.
After a month at 5 billion events a day, the copy would take 5 to 16 days. The wait had a reason: without it, [four replacements in turn lost old outcomes](bugs/storage-four-disk-replacements-lose-outcomes.md).

## The rule

| option | result |
| --- | --- |
| Always vote from the checkpoint, and rely on `/ready` | This was the bug: an operator who sees a node serve replaces the next disk. |
| Consensus records the one voter that may lack history | It needs a new kind of block content, a rules version, and a way to release the record of a seat that never returns. |
| Each heartbeat says whether its sender has all history | Chosen. A rejoin already needs answers from all three peers, and that excludes concurrent decisions as a record would. |

A rejoining replica votes once it has all history, as before, or once the latest heartbeats of all three peers say that they have. A heartbeat counts only if it echoes the replica's nonce and its sender is not rejoining.
A replica says so while it has no gap, and has checked its archive and its local batches since its start, [as far as `/ready` requires](cost-of-a-long-history.md). So a restart cannot forget a gap.

The first version said so once its backfill had ended, which only means that nothing more can be fetched. A model-run test restarted three nodes whose archives were gone. They still reported all history,
`qcx doctor` approved the replacement of the fourth disk, and the last copy of an old outcome was lost. The stricter report has a cost: a disk that is replaced during a peer's first scrub pass, or beside a gap that nobody can fill, waits for its backfill.

A review by someone who had not written that change found one hole. Ordering assumed that history was verified until the history stage said otherwise, so a replica without a checkpoint could claim all history in a heartbeat
that preceded the stage's first poll. Both now start in doubt. The order of the reports around an installed checkpoint is sound: the claim needs `Backfilled`, which follows the report of the gap. The same review read
the waits that were added to three backup tests afterwards. They only establish that the fourth node has the batch that the test restores, and weaken no assertion.

**Consensus stays safe.** The conditions that prevent a second vote in one view are unchanged: all three peers answer, and a QC above C + 2 follows. None of them reads a batch below the checkpoint, which two peers have signed.
The replica still waits until the batches from its checkpoint to the committed height are durable, so it can restart from its own disk. A replica that lagged and installed a checkpoint has always voted in this state.

**No outcome is lost.** Suppose that X and Y both vote without history after a rejoin, and that Y began later. Y's new process has counted a heartbeat in which X reported all history.
X's new process sends none: it is rejoining, or it reports its gap. So X's old process sent it, and Y's new process started before X's new one. Then the answer that X needed from Y came from Y's new process after its rejoin, so Y began first, which is a contradiction.
So while all four vote, three hold all history, and a further lost disk leaves two. With one liar among them, one honest copy remains.

**A liar gains nothing.** By denying its history, it makes the replica wait as every rejoin did before. It could already withhold its answer.

## The copy

| option | result |
| --- | --- |
| Copy segment files as they are | Operators seal at different heights, and every batch must be verified anyway, so it saves only the encoding. |
| Keep several requests of the existing backfill in flight | A response's length is unknown until it arrives, so adjacent requests leave holes. That code also proves that no peer has a batch, and had needed five fixes. |
| Each peer streams its own range, with credits for 8 responses | Chosen. Reads stay sequential, which the archive's read-ahead needs. A stream ends at anything unusual, and the old backfill does the rest. |

A job decodes, verifies and encodes each response, so the history stage only appends. An idle peer takes half of the longest range. A stream that stores less than one full response in 4 s ends, and its peer backs off.

In simulated time, with three links of 4 MB/s, a round trip of 200 ms and 28 MB of history, the first version used 59% of the links. It split the gap into a half and two quarters, and then took over heights that were already in flight.
Equal shares, and leaving the last window to its stream, raised that to 88%. The start and the end are most of the rest.

## With real processes

These runs used the optimized dev build on 32 vCPUs with a load average of 120 to 150 from other jobs, so they show only lower bounds.

| run | result |
| --- | --- |
| `qcx-lab procedure lost-disk-and-crash --rate 3000 --groups 1` | The replaced disk was in the quorum without 379 batches. No event was refused, and the longest wait was 462 ms. |
| The same with `--profile peak --rate 40000 --resting-orders 300000` | It voted after 4 s, and the group committed while the other node was down. But even the generator lagged by up to 3 s, 23% of the events were refused, and one waited 15 s. That was the build and the load: |
| The same in a release build, with a load average of 70 to 110, once at 20,000 and once at 40,000 events/s | No event was refused, and the longest waits were 218 and 233 ms. The replaced disk lacked 227 and 500 batches, so neither run had the 50 million events of the target. |
| A wiped node of an idle venue with 331 MB of history, three times | It served after 2.3 to 3.1 s, and copied 52 to 57 MB/s. |

**Limits.** Batches of a committee that is two seats old need the header chain, which the streams do not follow. A stream verifies on one core.

**Tests.** `disk_replacement.rs` in the simulator, `stream_copy.rs` in `qcx-replica`, `second_replaced_disk_votes_only_after_a_backfill` and `qcx-lab procedure lost-disk-and-crash` with real processes.
