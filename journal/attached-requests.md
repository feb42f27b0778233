# Requests that only some replicas hold, on a slow network

## Problem

A replica fetched each request that a log or a proposal named and that it lacked. A faulty operator, or any client, can give each replica different requests.
Every honest log then reached the leader a round trip late, and every view took a round trip more. At a one-way delay of 100 to 150 ms, orders took
[2.2 to 6.2 s](bugs/byzantine-selective-relaying-on-slow-links.md), and [other traders were refused](bugs/byzantine-proposal-bypasses-burst-allowance.md).

## Options

| option | result |
| --- | --- |
| Longer timeouts | Tried before. The fetches remain. |
| Votes without the requests | Not built. A request in the logs of the faulty operator and of one that crashes would be sequenced, and nobody would hold it. |
| The leader proposes only segments that are a round trip old, or that the peers have acknowledged | Not built. It costs every order one or two delays, and the faulty operator can acknowledge what the third voter lacks. |
| Send every request with its segment | Not built. It triples each node's inbound requests. |
| Send the requests that a peer probably lacks (chosen) | Below. |

An attachment is an ordinary `Requests` message without a fetch, so the protocol is unchanged. The recipient keeps at most 4 MiB of them for each peer,
and uses them only to answer its own next fetch. So the relay quota applies as before. Nothing is attached below a round trip of 8 ms, or while no replica lacks a request.

## Each step

The simulator's `inflate-blocks` operator answers a third of each peer's fetches, and the delay steps from 30–45 to 100–150 ms. Times are in s, over 16 seeds.
Without a fault, the median is 0.92 and the longest wait 1.10.

| step, each added to the one above | median | longest wait | seeds over 2 s | seeds with an honest operator excluded |
| --- | --- | --- | --- | --- |
| Before (12 runs) | 1.5 | 6.2 | all | |
| A proposal has the requests that the voter's log does not show | 1.11 to 1.52 | 2.84 | 6 | 3 |
| A relayed request is sent on when it is logged | 0.94 | 2.12 | 2 | 0 |
| Refusal beyond the allowance, optimistic proposals after one failed view, and the leaders' latest delays as a baseline | 0.94 | 1.97 | 0 | 0 |
| Refusal of an over-quota leader that attaches too little; no segment backoff within four round trips | 0.94 | 2.00 | 0 | 0 |
| A leader also attaches if it has lacked a request itself | 0.94 | 1.69 | 0 | 0 |

- **We expected the first step to suffice.** But a leader cannot propose a log whose requests it lacks, and that log's author counted the omission as the leader's delay.
  Two such complaints excluded an honest operator, which let the faulty one lead again.
- **The second step broke the first.** Voters no longer fetched, and a fetch had been the signal to attach. That was the 2.00 s, and the last step repairs it.

**The limit.** A leader that only stays silent gave 1.80 to 1.83 s, before the third step. One that also relays selectively gives up to 2.01 s in these seeds.
That is the timeout of 500 ms and ten delays: the order's six, the wait for a view, the timeouts' exchange, and two blocks instead of one, because the horizon
waits for the faulty log. So the bound holds up to about 140 ms. With jitter and connections that keep their order, most messages here took nearly 150.

## A proposal beyond its allowance

At 150 to 225 ms, 4 of 16 seeds had refusals, and in each an honest operator was excluded. That had two causes.

- A leader's delay was compared with the others' averages, which follow a step only after about 30 views. A check against their latest views existed, but took the shortest,
  which is the observer's own and includes no transit. The baseline is now at least the second longest, which a faulty leader cannot raise above an honest one's.
- Declared sizes were charged to a balance that was already at its minimum. Enforcing the allowance had once stalled orders for 17 s, because clients that each send
  to one node put all peers in deficit. So a voter now refuses the proposal only if both other peers are responsive and within their quotas. It then ends the view at once.

No seed has a refusal now. The two changes were not measured separately. While a second peer is down or in deficit, the allowance still does not limit declared sizes.

## Valid requests behind forgeries

Peers pause a log with forgeries for 2 s, and [every earlier fix](bugs/byzantine-invalid-signatures-stop-relay.md) either gave up deferred verification or helped a forger.
But the author can do what its peers will not. While it is excluded, it verifies its requests that no other log has after a fetch timeout, and sends the valid ones.
The peers accept 256 more of those than have proved valid, so a forger gains 256 verifications for each pause. The valid request now commits within 1 s instead of 1.8.
