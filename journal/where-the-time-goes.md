# Where the time goes

## A question for separate machines

On one machine, the generator and four nodes saturate the 32 vCPUs together, so a run cannot show what limits a cell. Which thread of an eight-core server saturates first as the rate rises,
and does the order of the hops stay the same when each operator has its own disk and cores? Four servers and four load machines answer that.
