# One matching rule for execution and for its checks

## Problem

The comparison with the reference matcher failed once in CI, and once in 320 repetitions. The engine rejected a `fok` market buy
that its escrow covered. A constant-time check priced the whole quantity at the best ask with one fee, but matching rounds a fee down for
each fill. Two fills of 89 units at 73,171 ppm cost 190, and the check demanded 191.

The rule for what a taker does at a resting order existed three times: in that check, in the plan of a scan, and in matching.
Matching also settled, wrote records, and read the taker's budget back from the ledger, so nothing else could reuse it.

## Options for the check

| option | result |
| --- | --- |
| Delete it | Not built. Every unaffordable order would scan, and old history needs the check anyway, because scans are metered. |
| Subtract one unit for each possible fill | Not built. It is tighter, but it is a second theory of rounding. |
| Assume no fee | Chosen for rules version 5. Zero is a lower bound under any rounding. An order that lacks only the fee now costs a scan, which the depth index bounds. |

The other shortcuts are necessary conditions: the side's lot count, the depth of the crossed levels, the best price for `post_only`, and the
slot count for the fill limit. The depth index stores each order's own rounded cost. The reference matcher had never modelled the wrong
check except in its scan counts. It now does for versions 1 to 4, or it would report old history as wrong.

## Design

`Matcher` decides one step at one resting order, and tracks a market buy's budget itself. Matching applies its steps to the book and emits
trades. The scan and the depth index run the same steps without a change. The ledger settles a trade for a buyer and a seller without knowing
which of them rested, which an auction needs. Trades are consumed one at a time: a buffer of a whole sweep would let each maker's cache lines
leave the cache between matching and settlement. That alternative was not measured.

The host has no performance counters and was saturated, so these are Callgrind's instruction counts for execution, leaves and roots, in
`engine_benchmark` with a tenth of its orders and accounts (about 670,000 events). Each build ran once.

| build | million instructions | leaves and snapshots |
| --- | --- | --- |
| 0.3.0, rules version 4 | 10,444 | |
| with the event envelope and [update times](match-time.md), rules version 5 | 10,584 | |
| and matching apart from settlement | 10,594 | equal to the previous row |
| and [snapshot records](snapshot-records.md), with the new request format | 10,605 | equal leaves; under versions 1 and 4, both equal those of 0.3.0 |

## Numbers that were clamped

A search for saturating operations, maxima and narrowing casts in the engine, the protocol, the SDK's book and the export found these.

| value | before | now |
| --- | --- | --- |
| The quantity of a `buy_with_quote` | It stopped at 2⁶⁴ − 1 lots and looked filled. | It is rejected if the amount pays for more at the best ask. |
| A price band at a new tick size | Its edges saturated at 128 bits. | Exact. |
| A level's total or a price in the SDK | It was printed as a product. | Exact. |
| A trade's price in the export | One price above 128 bits failed the export. | Exact. |

The quote buy's check can reject an order that a thin best level would have kept below the limit. An exact check would need the whole plan
and its last price, also from the depth index, for an order of more than 10¹⁹ lots. We chose the simple refusal.

## Seeds

A random failure in CI blames an unrelated change. Property tests now have a fixed seed, and the failing case is a regression file.
After the changes above, the indexed comparison passed with 261 new seeds, and the two general ones with 51. That is fewer than the 320 repetitions
that reproduced the bug once, so the regression case and a direct test are the evidence for the fix; both fail without it.
