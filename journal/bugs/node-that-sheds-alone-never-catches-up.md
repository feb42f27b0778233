# A node that shed alone never caught up

**Found** by a model-run load test. At about 75% of a sealed venue's capacity, one node paused for 3 s. It then refused nearly every request until the run ended 14 s later, and the other accounts' waits grew from 0.1 to 1.9 s.

**Cause.** Its backlog was its own lag, but it shed as in an overload. The peers admitted everything, so it had to fetch each request that it had refused, which costs more than admitting it. That kept it behind, and it delayed the views that it led.

**Fix.** A heartbeat says whether its sender has no queue and has shed nothing for a second. A replica that is over 500 ms behind sheds nothing while two peers that are ahead of it say so.
Ordering's own limits still bound its memory, and it would hold the same requests anyway.

**Safety.** This changes only admission. One of two peers is honest, so a faulty one cannot switch shedding off, and by denying it restores the earlier behavior at worst. A flood of one node does not age its certified blocks, so that node still sheds.
The flag is the last free bit of the heartbeat's health byte. Nodes of 0.4.0 ignore it and never set it.

| sealed `retail` at 48,000/s, two cores per node, two runs | before | after |
| --- | --- | --- |
| The node's refusals per second, in the run's last 4 s | 54,000; 18,000 | 0; 0 |
| A light account's longest wait, s | 1.9; 0.2 | 0.5; 0.1 |

**Rejected.** Exempting every replica that lags by a second. In a real overload, the slowest node would admit everything, and its log would make the others order it.

**Left.** This may explain [the lasting overload of a cell](../what-limits-a-cell.md#faults-near-the-capacity), which was not repeated on separate machines.

**Test.** `replica_that_alone_is_behind_refuses_nothing_until_its_memory_is_full`.
