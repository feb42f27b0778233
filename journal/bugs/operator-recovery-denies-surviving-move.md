# A recovery reported a surviving shard move as lost

Found by a model-run test of the operator's tools. The remedy that `approve` named emptied four intact disks, and lost 900 of 1,000 USD.

**Cause.** The height of the final state's header was taken for that of the move. A replica with a new disk fetches a later header.

**Fix.** The move also counts if two participants' source disks hold it. One of them is honest, and the surviving tip extends its history.
One report is not enough: with a rejected request for the move in the newest blocks, it would pass the approvers' check of their own disks.

**Cost.** If only one operator has the move, a second must restore its backup. The error says so.

**Test.** `move_survives_although_the_final_state_has_a_lost_header`.
