# Staggered checkpoints

## Problem

At peak, each node spent about 280 ms of CPU on a checkpoint every 3 s, and all four did so at the same height. Execution copied each page that it
changed meanwhile, and four writers shared the disk with the logs. On `retail`, the seconds with a checkpoint had a median p99 of 90 ms, and the others 49.
A receipt needs only three replicas, so the work of one at a time delays none.

The difficulty is catch-up. A replica downloads only a checkpoint that two operators have signed, and [the first prototype](checkpoint-latency.md) never had one.

## Options

| option | result |
| --- | --- |
| One height, and only the encoding in turns | All four still copy pages at once, and for up to 2.25 s instead of 0.3. Not built. |
| Own heights, and a common one on a peer's request | The request needs a further block. With one operator dead and the requester far behind, the group commits none, so the requester would have to replay everything. |
| Own heights, and a common one every minute | The same requester replays up to 15,000,000 events. |
| Own heights only while every peer is current (chosen) | A replica that needs a download has been absent, so the others already have common checkpoints. Turns would gain nothing then, because each receipt needs all three. |
| Deltas of the changed records | Not built. Every shard changes in 3 s, so it needs dirty bits in the engine's inner loop, and a merge before a backup, an audit or a download. Turns hide the latency, and [a faster encoder](#the-encoder) removes part of the CPU. |

## The schedule

The heights remain a function of the committed blocks. A replica may only postpone its own checkpoint, by a quarter of the spacing per operator index.
Nothing that a replica votes for or executes depends on that choice, and a downloaded checkpoint still needs two signers.

- **The load ends.** The last checkpoints would differ forever, and a disk that is replaced in a quiet hour would replay from genesis. So a staggered
  checkpoint always has a successor 3 s later. Its time is a deadline of the arrival logs, which makes an idle group commit one block.
  With a `checkpoint_interval` of 10, that block alone was a heavy load, and a simulated group never came to rest. Staggering now needs eight blocks.
- **A restart from a postponed checkpoint** must find the next scheduled height. The checkpoint therefore stores the schedule's counters after the
  ordering state. They are omitted where the other fields imply them, so released checkpoints read unchanged.
- **An upgrade.** Our first version gave light loads a longer interval. Replicas that started from different checkpoints of 0.3.0 would then
  have counted from different blocks, and never have had a common height again. The intervals now end where they did, and skipping is a separate decision.

That decision replaced the execution stage's filter, which skipped by the local state's size. It would have skipped a needed common checkpoint
that closely followed a postponed one.

The cost is that a replica that loses its disk under heavy load waits up to 3 s and one write for the next common checkpoint.
