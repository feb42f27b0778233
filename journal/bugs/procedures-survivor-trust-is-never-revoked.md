# A recovered node kept trusting one peer's checkpoint

Found by a model-run test of the fixes. Long after `qcx recover`, an honest node that lagged installed a false
checkpoint that one operator had signed. An earlier fix for 0.3.0 caused this, and it was never released.

**Cause.** `qcx recover` accepts a checkpoint from one survivor. The input that ends this trust had a handler, but no
sender.

**Fix.** Ordering sends it when the replica begins to vote.

**Test.** `recovered_replica_stops_trusting_one_survivor_once_it_votes` in `ordering/stage.rs`.
