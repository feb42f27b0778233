# Following a suspend and a step of the wall clock

**Problem.** Each process read the wall clock once, and added `CLOCK_MONOTONIC`, which stops during a suspend. A model-run test stepped the wall clock of a local cluster by 8 hours. Consensus time stayed behind for good, an expired order filled,
and no status showed it. A node that starts before time synchronization has the same fault.

| option | result |
| --- | --- |
| Report the lag | The order still fills. |
| `CLOCK_BOOTTIME` alone | It counts a suspend, but not a paused virtual machine or a late synchronization, which both end in a step. |
| Every clock follows forward steps | This was the first idea, and is one atomic maximum. But a step would fire every timer and close every connection. Worse, the SDK adds its offset to that clock, so it would sign requests that expire hours ahead, which a faulty node could hold and relay. |
| `CLOCK_BOOTTIME` for all, and only the log clock follows steps | Chosen. |

The log clock already moves forward to the peers' clocks, and the simulator covers such jumps. The ordering thread compares the wall clock with its own before it takes requests, and passes on a lead of over 1 ms. That costs two reads of the clock per iteration, and no wait.

The SDK takes its time from the nodes' pongs, so it follows a step within one ping interval; its requests expire until then. The SDK's event numbers, the command line's `--good-till`, and the gateway's FIX times and pruning read the wall clock at each use.

**Cost.** A wrong forward step used to matter only at a start. Now two operators that have one at any time move consensus time for good, and one such node keeps its wrong clock until it restarts.

**Test.** `qcx-gateway`: `clock_step.test.js`, which fills the expired order with 0.3.0. No test suspends a machine.
