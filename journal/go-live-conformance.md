# Reports, gateway data and controls in the conformance suite

Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

## Problem

Exports, audits and the gateway's history and market data had tests on healthy clusters, each with a few hand-written orders.
Nothing compared them with what clients had seen while nodes and gateways failed.

## Options

| option | result |
| --- | --- |
| A second run under faults for these features | Not built. It would double the suite's time and share its oracle. |
| More checks of the one run's record | Chosen. The accounts' feeds already decide every trade, order, balance and book. Two nodes now archive during the faults. |
| Controls inside that run | Not built. A halt stops the progress that each phase requires, so they got short tests of their own. |

The resting orders of the replace scenario became bids at 1, because a quote-sized buy could fill the former asks at 1,000.
The tests with fees, 64-bit account numbers and invalid parameters stayed where they were, since the run has none of those.

## Findings

Exports, audits, history pages, tickers and candles agreed with the feeds from the first run. The faults were in the documented limits.

| fault | cause and fix |
| --- | --- |
| After a tick change, FIX answered a repeated replace with "Symbol does not match", which is a false denial. The command line and Python reported an ID conflict. | All three compared pair IDs. They now compare names and decimal prices. |
| An SDK subscription to a pair showed an empty book forever after a tick change. | It now fails once the new listing has an order. Following the name would have changed the meaning of the ticks that the caller converts. |
| One account number could get two owners in two shards. | The submitter reads all shards first; see below. |
| The gateway followed a removed account until a restart, and never pruned it. | Its feed tasks pause, and the pruner loads an account that is only in the store. |
| The suite hung after a failure. | A task dump showed one worker that was cancelled and still running. Python 3.11's `asyncio.wait_for` drops a cancellation that races with the result. A lint rule now bans it. |

## One owner for each number

A read per account and shard would take 640,000 signed answers for 10,000 accounts in 64 shards. The batched `FeedIndexes` read now tells a
custodian whether an account exists, so that file takes 2,560 reads, and only existing accounts are read singly.

Two submissions for one number that run at the same time can still both pass. Only a shard could prevent that, by requiring a proof of
registration from one designated shard. That would invalidate registrations that are approved as release 0.1.0 documents, so it was not built.

## A wrong first test

The idle test first counted reads right after its last request, and saw 24 and 38 in 6 s against a bound of 16. Samples of each second in a third
run showed one read per shard and second. The excess was probably from connections that reopened after the crash, so the test now waits for them.
