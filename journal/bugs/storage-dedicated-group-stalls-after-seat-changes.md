# Successors could not join a dedicated group before the move

**Found** by a model-run test of nodes and disks. After three seat changes, two replicas never voted, and the move then stopped the shard.

**Cause.** A replica ignores the QCs of a committee that has lost two seats, and passes their blocks with a checkpoint. Before the move, no checkpoint exists.

**Fix.** A dedicated replica that has executed nothing accepts such a QC once two current peers have sent an equal statement in their chain replies.

This is safe because at most one current seat is faulty. An honest replica sends only QCs that it has accepted, so by induction the first honest holder accepted this one while
its committee was trusted. A seat change discards what the former key sent. The signatures are still verified, and the rules for votes, locks and commits are unchanged.
A hash chain to a trusted QC would not be enough: it covers the block but not the QC's epoch, which becomes part of the header.

**Cost.** Those blocks are fetched twice.

**Test.** `successors_of_all_seats_join_the_dedicated_group_before_the_move` and `confirmation_needs_equal_statements_from_two_current_peers`.
