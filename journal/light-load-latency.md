# Blocks and messages that no request needs

## Problem

At 1,000 events/s, an order spent 0.6 of its 3.5 ms between its seal and its proposal, and its vote queued behind other writes of the log. Each request
caused two or three blocks: its own, often one for the fourth log, and an empty one to commit by QCs what order votes had already committed.
Under any load, a replica also forwarded most QCs, because it took a committed block for a missing one.

## Changes

- The empty block waits until 2 ms after the last proposal. It leaves at once after a failed view, without order votes, or if the merge waits for a block.
  Over a long link, those 2 ms have passed before the QC forms.
- An idle leader waits up to 150 µs for the fourth log. With three logs, the horizon is their lowest watermark, which can precede the request's fair time.
- A QC is forwarded only if a vote is missing, as in [the reverted commit](ordering-wake-ups.md).

None changes a voting or commit rule. In the simulator, an isolated order now takes 92 peer messages, against a limit of 134 before.
The three were not timed separately. On a Zen 3 without AVX-512, where a log write takes 0.9 ms, quiet runs at 1,000 events/s had a p50 of 4.2 and 5.5 ms
with them and [one fsync per write](write-ahead-log.md#damage-to-the-last-group). Release 0.3.0 had 4.9 on another host of that kind. The hosts differ more than the builds do, so **no gain in latency is established**.

## What failed

| option | result |
| --- | --- |
| Every leader waits for the fourth log, also a busy one | The p99 under `frame-leader` rose from 12.9 to 15.1 ms in four seeds, above twice the healthy one. That attack keeps a log unavailable, so each view waited in vain. |
| The ordering thread polls for 2 ms after a request, below 5,000 requests/s (`d5ff92d7`, reverted) | p50 / p99 of 5.3 / 11.0 against 5.5 / 10.6, and 3.9 / 7.9 against 4.2 / 8.3, in two quiet pairs of 3 s. It took 0.4 cores more. |

## Considered and not built

| option | reason |
| --- | --- |
| Verify the logs' tip signatures after proposing | It saves about 45 µs. But a Byzantine author could withhold its segment and sign it wrongly, and the voters would blame the leader. |
| Verify a proposal's signature only for evidence | A leader could then equivocate without evidence. All signatures are 17% of the ordering thread, and this one is about a seventh of those. |
| Read the client sockets just before each seal | It saves half a read interval of 500 µs, but the seal must wait for that read, which takes most of the gain. |

## What remains

In a quiet run of `peak` on that Zen 3, the mean of the fastest 99% was 10.3 ms: generator 0.7, seal 1.6, propose 1.4, vote 1.6, order vote 1.3, commit 0.3,
execute 2.5 and receipt 0.9. The two log writes are the floor of the middle hops, at about 1.8 of their 4.6 ms. Four nodes share that disk.
With a slow leader the p99 was 19.7 ms, and with an equivocating one 16.2, against 21.7 without a fault, in one run each. With one operator killed or
paused, no event took over 73 ms, at 11 to 14% steal time. No run had a stall of over 73 ms, so the earlier one of 160 ms is still unexplained.
