# Leader reputation

## Where the schedule lives

The starting design keeps exclusion periods in the replicated state. Replicas at different commit
heights then disagree about the leader. Here each segment carries its author's *current* complaint,
a block's cut therefore holds four of them, and the vote signs the resulting exclusion. The next
leader is a function of one QC. Periods and their doubling are local to the complainant, and the
checkpoint needs nothing beyond the cut.

## What triggers a complaint

Worked through on paper, with 1 ms views and a 40 ms timeout:

| Rule | Failure |
| --- | --- |
| Moving average of the delay against the others' | One 10 ms hiccup excludes an honest leader; a slower average lets a liar stall 12 ms every 20 turns, which delays 13% of the orders. |
| Fraction of slow views | A liar stalls 29 ms in 8% of its turns, which is 37% of the time. |
| Decaying sum of excess time (chosen) | Bounds what p99 measures: the share of time lost. |

`qcx-consensus/tests/reputation.rs` checks that stalls of 4 to 39 ms at any period take under 1% of a
minute, and that one long stall causes no complaint.

## On real processes

`--profile peak --seconds 12 --fault slow-leader` on Zen 3, one run each: p50 23 ms and p99 63 ms with
reputation, 61 and 131 ms without. The other defences were switched off only in the simulator
([byzantine-defences.md](byzantine-defences.md)).

## A timeout that scales

With a healthy p99 of 16 ms at peak, `slow-leader` gave 45 ms and `pause` 31. Three stalls of just under the 40 ms minimum
timeout were enough, and no budget can prevent the first one.

| Option | Result |
| --- | --- |
| Complain after one long stall | Not built. The healthy hour pauses honest nodes for up to 30 ms. |
| Longer exclusions | Not built. They remove only the later stalls. |
| Time out after 3 typical delays, at least 5 ms (chosen) | A request takes about three delays, so a stall at most doubles it, even without reputation. |

Simulated p99 over the first 600 ms of the attack (healthy: 7.5 ms) was 36.9 ms before. With the new timeout and no reputation it is 12.1 ms.
[On real processes](byzantine-defences.md#each-defence-off-on-real-processes), `slow-leader` gave 18 ms against 18.5 and 31 against 27, and `pause` gave 23 ms against 18.5.

Three changes came with it and were not measured separately:

- A short pause now ends a view, and a silent leader used to draw a complaint at once. Now its views only end early, and the
  complaint follows after 30 ms more. The healthy simulated hour still excludes nobody.
- Short stalls fill the budget slowly, so the nth consecutive one counts n times.
- Fetch retries shared the view timeout. They keep the old one.

## The rules and their constants

A slow leader delays every order, even if its views never time out. So each replica measures every leader's delay, which is
the duration of its view plus the age of the segments that it proposed.

- Time beyond 1.5 times the other leaders' average or latest delay accumulates, and decays over 20 s. Consecutive views that take more than twice
  that delay count up to 8 times as much.
- When the total exceeds 75 ms, the replica publishes a **complaint** about that leader in its arrival log. The complaint lasts 5 s,
  and each repeat doubles that, up to 320 s. For a while after a complaint, 25 ms is enough for the next one.
- A replica also complains about a peer that is silent, lags, sends an invalid message or exceeds its
  [relay quota](../docs/threat-model.md#relay-quota).

An operator is skipped as leader while a certified block shows two complaints about it, so one faulty operator cannot exclude another
by complaining. At most one operator is skipped. After a timeout, the next leader is chosen by plain round-robin.

A view times out after three times the delay of the second slowest leader, but no sooner than 5 ms. Repeated timeouts raise that to as much as
500 ms, so three failed views leave a quarter of the 2 s bound.
A replica that timed out before its peers lengthens its next timeout to match theirs.

On a slower network, that limit is three one-way delays, up to 4 s. It rises only if every probe to two peers has been that slow for over a second,
so neither one operator nor one outage can raise it. The first faster replies lower it again. A network that slow also needs a larger
`network.peer_timeout_ms`, and an order on it can take longer than 2 s.

A view ends at once if its leader is disconnected, or has been silent since its last view timed out. It also ends if one peer
has timed out without a vote while another is down.
