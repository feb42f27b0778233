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
| Deltas of the changed records | Not built. Every shard changes in 3 s, so it needs dirty bits in the engine's inner loop, and a merge before a backup, an audit or a download. Turns hide the latency, but not the CPU time. |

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

## What is measured

The simulator shows four distinct heights under load, a common one afterwards, also after a power loss, and a rejoin in between.
**The gain in latency is not measured.** [The prototype](checkpoint-latency.md) lowered `retail`'s p99 from 43 to 35 ms in single runs. Our one run without
checkpoints had 9% steal time, so it bounds nothing. Checkpoints still take 0.4 to 0.5 cores at peak on a Zen 3, or about 2 µs per event.

While a node received 1,000,000 resting orders and their funding, it wrote 192 MB of history and index, 157 MB of log and 114 MB of checkpoints,
which is 2.4 times the first. Under light load the log's pages dominate, and no checkpoint schedule changes that.

## A faster encoder that was not faster

We took the mispredicted loop over each integer's bytes for most of the encoding time, and wrote the orders' integers without a loop (`0b63b457`).
That was a guess. In `engine_benchmark`, `perf` gave the two encoders' functions about 620 samples each, so it was reverted.

## The last snapshot was dropped

A change of timing made the test with a power loss fail. In 7 of 20 further seeds, the idle group had no height that all four replicas had stored. The queue kept only the snapshot with the highest rank,
so a replica that was still writing its replay's checkpoint dropped the successor, and no later one came. The queue now also keeps the newest. The test requires equal newest heights, in three seeds with a power loss.

## The resulting schedule

An event and a request each cost 1, and a block costs 50. The table is for the default `checkpoint_interval` of 100,000. The costs scale with it, and so do the times if it is smaller.

| cost of 3 s | checkpoints |
| --- | --- |
| below 100,000 | after each 100,000 or 200,000, and at most one in each 6 s |
| below 250,000 | every 6 s |
| below 500,000 | every 3 s |
| more | Every 3 s, and staggered: the operators take theirs 750 ms apart, so that no receipt waits for one. |

Each epoch also begins with a checkpoint, and 8,000 blocks count as 3 s.
