# A survivor was ready while its group was halted

Found by a model-run test of `qcx recover`. After two lost disks, `/ready` of the other two nodes was 200.

**Cause.** Readiness counted connected peers, also those that do not vote.

**Fix.** It also needs three operators that vote and have caught up. `is_serving` is unchanged, because a survivor still answers lookups.

**Cost.** `/ready` also fails while two peers lag.

**Test.** `survivor_of_a_halted_group_is_not_ready`.
