# A latency budget in every report

## Problem

Four rounds of local tuning ended within noise, partly because a report showed only the total latency and histograms of stages. Those could not be added up, and said nothing about the slowest percent, which is the target.

## Options

| option | result |
| --- | --- |
| Means of the existing stage histograms | They count iterations or blocks, not events, and cannot be restricted to the slow events. |
| A trace of sampled requests, with a call at each hop | It needs about 20 calls in the stages, which every restructuring must carry along, and a switch, because it costs time per request. |
| Times inside the receipt | Replicas would sign different headers. |
| Times per block, joined with the receipts by height | Chosen. |

From its seal to its execution, an event shares every step with its block, and its receipt names that block. The client knows the remaining times.
The steps are all visible in the stages' effects, so a decorator records them and the stages are unchanged. That takes five clock readings and 64 bytes per block and node, and nothing per event.
The benchmark fetches the timelines after the run. Its cost was not timed.

## Limits

- A vote's log write is part of its hop, because the decorator sees only the vote that leaves. `log_iteration` gives the write's duration.
- The frontend and the wait for the round are one hop, because a request's arrival time is not per block.
- The join needs one clock, so runs on separate machines have no budget.
