# Simulator sweeps after the speed changes

The question was whether the changes to verification, sealing, arrival logs and recovery violate anything on new seeds. Five machines with 8 vCPUs ran a release build of `e7159da7`, so debug assertions were off.
The [time limit of a backlog](time-limit-of-a-backlog.md) was removed afterwards, and the sweeps were not repeated.

| `qcx-lab simulate` | seeds | failed |
| --- | --- | --- |
| plain | 6000000..6010000 | 0 |
| `--twins` | 6100000..6110000 | **1**: [a submission waits](bugs/clients-second-submission-of-a-number-waits.md) |
| `--move-shard` | 6200000..6210000 | 0 |
| `--disaster` | 6300000..6301000 | 0 |
| `--adversary all` | 6400000..6400300 | 0 |
| plain and `--twins`, built with `min_expired_backlog_count` 1 | 6500000..6505000 each | 0 |

No seed violated safety. Two limits remain: `FairOrder` excuses every new incarnation of a log, so it cannot judge an [abandoned backlog](expired-backlog.md), and no seed is known to reach a [lost move](lost-moves.md).
