# What a price shock costs execution

## Problem

A shock of `crash` sweeps 140,000 bids and cancels the orders of 30% of the makers within 10 ms. The hot shard matches its part in one job of 30 to 60 ms.

## The order of jobs

A hot shard's next job used to queue behind all other shards' jobs. It now precedes them.
