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
