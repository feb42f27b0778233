# A hot shard on two threads, and a cheaper engine

## Problem

One shard executed about 500,000 events a second. In `crash` and `listing` the queue stood in front of that shard, while ordering kept up.
Its thread matched, encoded and hashed each block, then returned to the stage and queued behind signature verification. The other
shards' receipts waited with it, because the lag rule assumed a tenth of an event's cost.

The goals were 1,000,000 events a second on one shard at a p99 of 50 ms, 1.1 µs per event in `engine_benchmark`, and 5 µs less CPU per
event on four nodes. **All three are missed.** The hot shard's thread has about two thirds of its former work per event, and execution's total CPU time fell by 12 to 17%.

## Method

`measure_execution` replays a recorded history of 0.3.0 and compares the headers. The machine had a load average of 60 to 175 on 32 vCPUs
(Zen 5), so the recordings have oversized blocks and more retried requests than a healthy run. The tool now divides the timed 1,200,000 events
into blocks of a given size: 500 for `peak`, 700 for `listing`, 900 for `crash` and 1,800 for `hot-shard`. The builds of one comparison ran
at the same time on one core, each counting its own CPU time. Each comparison ran once, and two copies of one build differed by up to 2%.
All builds gave the same last header on every recording.

## Changes

Each cell is the change in CPU time against the preceding build.

| change | `peak` | `listing` | `crash` | `hot-shard` |
| --- | --- | --- | --- | --- |
| 1. The state tree leaves the engine, and each job allocates its result buffers | +2% | +3% | +1% | |
| 2. One table of 16 KiB pages, B+ tree nodes of three cache lines, one prefetch list per kind of step | −14% | −14% | −11% | |
| 3. Records are encoded once, after grouping; 64-bit varints in `NumberSet` | +1% | | 0% | |
| 4. A filter of recently dirty leaves; no `memcpy` call for varints of up to three bytes | −1% | −3% | −3% | −5% |
| 5. A stable sort by account | −2% | −1% | −1% | −1% |
| ns per event, before and after all five | 3,609 → 3,078 | 3,711 → 3,266 | 4,298 → 3,581 | 1,830 → 1,514 |

The first build of the last row lacks link-time optimization, which the second has. The parts of 2 and of 4 were not timed separately.

Changes 1 and 3 save no CPU time. They move encoding and hashing to another thread, which is 24 to 28% of a job by the profiles of `listing`
and `hot-shard`. With the other changes, the hot shard's own thread needs 0.6 to 0.67 times its former time per event.

`engine_benchmark` ran with three seeds per build, all six at once, at a load average of 170. The figures are CPU time, and about 2.5 times those of a quiet machine.

| | before | after |
| --- | --- | --- |
| Zipf accounts, µs per event | 5.1, 5.5, 5.4 | 4.4, 4.5, 4.4 |
| of which execution, without leaves and state root | 3.4, 3.6, 3.5 | 2.5, 2.5, 2.5 |
| uniform accounts | 6.5, 6.0, 6.2 | 5.0, 5.2, 5.4 |
| Zipf, first 50,000 events while a snapshot is held | 8.4, 5.6, 6.5 | 8.5, 6.3, 6.9 |
| the longest of those blocks, ms | 12, 10, 7 | 63, 10, 15 |
| creating the snapshot, ms | 0.07 to 0.09 | 0.6 to 1.0 |
| 20,000 fills, ms | 41, 39, 40 | 20, 20, 24 |
| `cancel_all` of 100,000 orders, ms | 110, 70, 71 | 36, 39, 63 |
| resident bytes per order | 301 | 284 |

The events directly after a snapshot gained nothing, because they copy larger pages. Those copies are still on the shard's own thread.

### The pipeline

A shard with a backlog gets a job that matches block after block and reports each one. The stage hands the reported blocks and the shard's
tree to a second job. Without a backlog, one job still does both, so a calm market has no further wake-up. Execution jobs also precede
verification jobs in the workers' queue.

- A job first took at most 4,096 events, so that lookups, which need the engine, would not wait. At 1,000,000 events a second that is two
  blocks, and the shard idles between jobs. The limit is now 32,768. A job is that long only behind a backlog of the same length. The gain is not measured.
- A header that does not wait for a running batch relies on a lower bound of its work. Once a job can be a block ahead of the stage, an
  untagged counter could report the next block's work, and two replicas would sign different headers. Each counter now carries its batch's index.
- The feed indexes are state, and they depend on the encoded sizes, because a leaf has at most 64 KiB. Grouping therefore uses an upper
  bound for the records of trading, and computes exact sizes only when the bounds exceed a leaf.

A batch of 512 events or more later took the same two steps without a backlog. Otherwise, a burst's second block waits for the hashing of its first.
In two pairs of runs of `listing`, by [the method of that change](remaining-latency.md#method), the p99 fell from 43 to 34 ms and from 39 to 36.

### Pages

A write used to read a directory, its reference count, a page pointer and the page's reference count. A table entry now says whether its page
is shared, with `UniqueArc` and no `unsafe`. Larger pages make a snapshot's copies more concentrated: by our estimate, most pages are copied within the first
20 blocks. Pages of 64 KiB would shrink the table further, but we estimated 4 ms of copying in each of the first blocks, and did not try them.

## What lost

| attempt | result |
| --- | --- |
| Windows of 24 or 128 events instead of 64; `prefetchw`; a fence after 24 prefetches | within 2% |
| Issuing every prefetch twice | 2% faster, which suggests that some are dropped. That is the noise of the method, so it is not kept. |
| No prefetch of price levels, or none at all, after the first 150 events of a batch | −1 to +3% on the four recordings |
| Appending every varint byte by byte | 4% faster than `memcpy` in a microbenchmark; fixed-size copies of up to three bytes were 27% faster |

The wrong guess was that a hot shard's prefetch pass is overhead, because its state is in the cache. The pass is a quarter of the thread's time on
`hot-shard`, but without it the same time appears in execution. For that reason the pass does not return its slots: the repeated searches are
about 5% of the profile, and checking a hint would cost some of that again.

An account's orders stay in B+ trees. A hash table with an intrusive list needs 8 bytes that the 64-byte order lacks, and a page of open orders
would then read all orders of the account.

## The lag rule

The nominal costs were 200 ns for an event and 800 ns for a book change beyond two per event. A `cancel_all` was thus delayed for two to three times its
real duration, while ordinary traffic never lagged. A test of new constants showed a second cause: the nominal queue was reset whenever the shard
did not lag, so batches below the tolerance of 8 ms never added up. Rules version 5 keeps the queue, also in checkpoints, and counts 400 ns for an event,
200 for a book change and 450 for a fill. Higher values would limit a shard on fast hardware; these allow about 1,400,000 events a second.

The formula follows the rules at the start of the batch. Otherwise the lower bound of a running batch that activates version 5 could exceed its final duration.

## A cluster

These runs had changes 1 to 3 and jobs of 4,096 events, on a quiet 32-vCPU Zen 3 machine **without AVX-512**, for 3 to 5 s each, with the former overload
controller. Signature verification saturates that machine in `crash` and `listing`: the generator's own send lag had a p99 of 47 to 334 ms.

| profile | result of each run |
| --- | --- |
| `crash`, former lag rule | 5.3, 5.8 and 2.0% refused; mean execution hop 89, 83 and 68 ms |
| `crash`, new lag rule, alternately with those | 0, 2.5 and 4.9% refused; mean execution hop 69, 87 and 82 ms |
| `listing` | none refused; p50 29 and 33 ms; p99 215 and 207 ms |
| `timers` | none refused; p99 64 ms |
| `hot-shard --rate 1000000` | 8.6 and 2.0% refused; p50 287 and 260 ms |

The new lag rule shows no gain there. The median shard's p99 was 548 ms against the worst shard's 580 in the one `crash` without a refusal, and 193 and 181
against 221 and 215 in `listing`. Much of that is the saturated machine, which delays every hop. But constants cannot be right for all hardware: where a
replica takes twice the nominal time, quiet shards wait for half of the hot shard's backlog. **A slow shard therefore still delays the others.**

Two designs would remove the constants. Neither is built.

- **A signature over the ready shards.** Each replica signs a Merkle root over the shard results that it has, each with its shard, height, parent, outcomes
  root and state root. A receipt has one path per signer, about 580 more bytes with 64 shards. The group's header then serves only history, and the lag rule goes.
  This needs new receipts in every client and in transfer proofs.
- **The leader names the lag.** A block lists the shards that its leader has not executed up to the previous block, and their results move to a later header,
  still within 1 s. Receipts keep their format. It reacts one block late, so a single sweep still needs the nominal rule, and a faulty leader can delay any shard.

## Roofline

By [the earlier count](execution-memory-stalls.md#roofline), an event needs about 1.45 µs for its cache lines and hashes. The profile is now flat. On `peak`, the
prefetch pass has 20%, state trees 16%, encoding 9%, decoding 5% and B+ trees 6%, and no other function has 4%. For a hot shard, the next steps are decoding
its requests on the second thread (12% of its own thread on `hot-shard`), and dividing a shard's pairs among threads, which shared balances prevent today.
