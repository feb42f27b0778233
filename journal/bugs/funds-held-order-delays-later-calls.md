# A funded order fired a dead-man switch, and a reduction aborted it

**Found** by model-run tests of the SDKs. Renewals waited 3.3 s behind an order that awaited a stalled shard. A reduction of another order failed a payable funded order after 1 s, with an error about unreachable nodes.

**Cause.** Only `Cancel` could pass a held event. Every other cancellation ended all earlier holds after 1 s.

**Fix.** Cancellations, mass cancellations, reductions and switch calls pass a held event unless an earlier event has the same order, pair or switch. The cancellation of an unsent order ends only that order's hold. Only a cancellation that may concern a resting order and cannot pass still ends all. The error names that cause.

**Cost.** A switch that is armed after a funded order can start before that order executes.

**Test.** `reductions_and_renewals_pass_a_held_order_in_their_own_order`, `cancellation_of_an_unsent_order_ends_no_other_hold`, `mass_cancellation_ends_the_hold_of_an_order_that_it_covers`.
