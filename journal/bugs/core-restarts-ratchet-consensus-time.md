# Two drifting clocks moved consensus time without a bound

**Found** by a model-run test of the nodes. Two wall clocks gained 4 s between ordinary restarts. After five restarts consensus time was 20 s ahead for good, and an order that expired in 15 s was rejected as expired.

**Cause.** A starting replica confirmed its wall clock against its peers' *log* clocks. Those may already be 5 s ahead, and it allowed 5 s more. The rule for three clocks had the same fault with its 2 minutes.

**Fix.** A lead is measured only from wall clocks. A starting replica still adopts its peers' log clocks, and adds nothing to them; [the rules](../wall-clock.md#two-peers-must-confirm-a-clock) are updated.

**Safety.** With two wrong clocks, the third highest wall clock is at most a right one, so a confirmed clock is at most 5 s ahead. Every other initial value is at most a peer's log clock or a right wall clock, except for the median of three,
which is at most 2 minutes above the lowest wall clock. By induction over the starts, no log clock exceeds these bounds. A replica with a right clock and two honest peers is still confirmed by their wall clocks.

**Cost.** A node whose wall clock two peers do not confirm, and that reaches only those two, waits 500 ms for the third. Their log clocks used to confirm it at once.

**A regression,** which a review found. With one node down, two starting nodes waited beside a running one whose wall clock was over 2 minutes behind, if their clocks were above its log clock.
A starting node cannot tell that from two clocks that are ahead of a log clock with a lead, or from a liar. So it must wait, add a lead, or accept a delay. We first chose to wait, because a liar could hold back one of two right clocks and so reorder requests.

It now adopts that log clock after 1.5 s, if it is at most 5 s below the median. From then on it also follows any single peer up to that median, so a liar cannot keep the two honest clocks apart, and only delays both.
That adds no lead: each value is a peer's log clock. The first heartbeat of the fourth node restores the wall clock. The cost is that a liar beside an absent node can hold consensus time back by 5 s, where it could already stop the group.
`one_lying_peer_neither_moves_nor_blocks_a_right_clock` covers only the time before that timeout. The tests are `two_starting_replicas_adopt_the_log_clock_of_a_peer_whose_wall_clock_is_behind` and `third_peer_corrects_an_adopted_false_log_clock`.

**Test.** `start_with_two_wrong_wall_clocks_adds_no_lead_to_the_log_clocks` tries every combination of twelve leads for the two wall clocks and the log clocks, with three and with four nodes.
