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

**Cost.** A wrong forward step used to matter only at a start, and now mattered at any time. The next section removes that.

**Test.** `qcx-gateway`: `clock_step.test.js`, which fills the expired order with 0.3.0. No test suspends a machine.

## Two peers must confirm a clock

**Problem.** With the rule above, two operators whose clocks were ahead for a moment moved consensus time for good, and no log line, status or metric showed a wrong clock.
A model-run test started two nodes a day ahead. After all four had restarted with right clocks, receipts were dated 86,398 s ahead, and a halt that was valid for two hours had expired. Two faults exceed the fault model, but operators share time sources, and this damage has no repair.

| option | result |
| --- | --- |
| Limit each step of consensus time | A long outage of all four nodes is such a step. Catching up gradually lets expired orders trade meanwhile. |
| A node with a distant clock stops voting | Two wrong clocks then halt the venue, although its other two know the time. |
| Let consensus time go back | Expired requests and event numbers would become valid again. |
| Every log clock is the third highest wall clock | A peer's clock arrives late by the network delay, which would enter every timestamp and widen the overlap of fair order. |
| A log clock follows its own wall clock only if two peers confirm it, and otherwise follows the peers | Chosen. Right clocks give the same timestamps as before. |

Heartbeats carry the wall clock beside the log clock, because a log clock that has followed a wrong clock must not confirm the next step. The offset from the local clock is now signed: a node that starts a day ahead subtracts a day.

**A running replica** follows its wall clock while that is at most 5 s ahead of the third highest. It still follows the second highest log clock of its peers, and the horizon.

**A starting replica** has no time of its own to continue. It does not vote, and its log clock counts for no peer, until one of these holds. A peer's clock is its log clock if it has one, and otherwise its wall clock.

| known clocks | initial log clock |
| --- | --- |
| Two peers' wall clocks are at most 5 s behind its own, or two peers' clocks are not behind it. | the wall clock |
| All four | the third highest |
| Three, for 500 ms, of which the lower two are within 2 minutes; the median is at most a peer's log clock, or 2 minutes above the lowest wall clock | the median |
| Three, for 1.5 s, whose median has neither bound, but is at most 5 s above a peer's log clock | that log clock, and then any peer's up to the median |

**Safety.** No rule for votes, locks or commits changes; one more condition delays the first vote.

- Two wrong clocks: the third highest of four is at most a right one. So no log clock starts or steps more than 5 s above a right clock, and following log clocks or the horizon never exceeds the highest log clock. The median raises that bound to 2 minutes if a right node is unreachable too.
- One liar: a replica with a right wall clock that hears two honest peers takes its wall clock, whatever the liar says. With one honest peer and the liar, it takes its wall clock, takes the median, which lies between two honest clocks, or waits. By the last row, the liar can [delay both honest clocks by 5 s](bugs/core-restarts-ratchet-consensus-time.md). It can do that, or delay a start, only while another node is absent, when it could as well withhold its vote.
- A long outage: the wall clocks agree, so each confirms the others.

**Wrong guesses.** The first design started from two agreeing log clocks, or else waited. The simulator's runs with 60 s between all four clocks would never have started, which led to the last two rows. Taking the lowest of three instead of the median would have let the liar hold time back after an outage, so that expired orders trade.
A peer's last wall clock first counted without a time limit. A model-run test then moved consensus time with only two wrong clocks at once, because a third node had been stopped with a wrong one. A report now counts for 2 s (`wall_clock_of_a_stopped_node_confirms_no_step`).

**Limits.** Three clocks that are ahead during the same 2 s look like an outage. Two that are behind look like two that are ahead, and the group takes the earlier pair, because that error ends with its correction. With three nodes, a step takes effect only once all three have made it. The local clock's own rate is not checked.

**Tests.** `two_wrong_wall_clocks_are_reported_and_do_not_move_consensus_time`, `three_wall_clocks_move_consensus_time_by_a_step_or_an_outage` and `start_with_two_distant_times_waits_for_the_fourth_clock` in the simulator, `one_lying_peer_neither_moves_nor_blocks_a_right_clock`, and `clock_step.test.js` with real processes.
