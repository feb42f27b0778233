# Two open liveness failures

Not in the product: this entry describes commit `62981b7`, which was reverted. [The refused changes](refused-changes.md) says what was reapplied.

Both were found at `d6cd7d8`, and neither is fixed.

**`simulate --seed 71300015 --adversary withhold-proposal` misses 2 s by tens of milliseconds.** The refusal of late blocks (`fb6c94c`)
is limited for each replica, not for the group. Three replicas refuse in three different views, and each view lasts up to 500 ms.
100,000 plain seeds pass, but 69 need over 1 s, and the slowest 1,784 ms. Without that arm of `try_vote`, the seed passes and the six
slowest need under 1 s. An untested idea is to limit refusals by `block.view - block.parent.view`, which all replicas share.

**`chaos --seconds 600 --rate 1000 --groups 2 --faults split --max-fault-ms 90000 --seed 710900300` fails.** It has no wrong answer,
but an event waited 3,249 ms after a partition of 75 s, behind 75,000 others. The cause is not traced.
