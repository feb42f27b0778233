# A test sent its order before the nodes had stopped

"an order that times out in a stall expires" failed once under load: the order got 504, and had executed afterwards. It then passed 80 runs in a row, at load averages of 40 to 150.

The test sent SIGSTOP to two nodes, and the order at once. A process stops only when the one thread that takes the signal is scheduled, and its other threads run until then.
At a load average of 150, the first thread of a node stopped after 2.5 ms at the median and 60 ms at most, in 300 trials.

With the signal delayed by 0 to 45 ms, 6 of 43 trials had the same result. Each of those orders has a consensus time of 8 to 28 ms after it was sent, well within its lifetime of 1 s.
Its block had votes before the stall, so it [must commit](../../docs/guarantees.md#expiry), and `unknown` was the right answer. The gateway and the nodes were right.

The tests' `pauseNodes` now returns once every thread is stopped. No assertion changed.
