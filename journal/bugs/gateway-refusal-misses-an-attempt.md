# A refused request executed through another attempt

**Found** by model-run tests of the gateway and checks of clients' records.

| symptom | cause |
| --- | --- |
| A repetition with a past deadline got `deadline_exceeded`, and the first attempt, which had none, executed 1.6 s later. | The refusal waited only for its own deadline. |
| A gateway with a timeout of 2 s answered `overloaded`, and one with 20 s executed the order. | The refusal waited only for its own timeout. |
| A replace without `pair` got `unknown_order` although it had executed. | The account entered that shard after the gateway had chosen its fences. |
| A FIX client saw Expired and then New, after a PossResend that crossed the report, or after it returned to an earlier gateway. | Nothing remembered the refusal. |
| A flagged repetition of a mass cancel cancelled a later order. | The end marker was in a stalled shard. |
| A refusal that the gateway had decided came up to 8 s later. | Its only proof was the timeout. |

**Fix and cost.** See [fences for all refusals](../fences-for-all-refusals.md). A flagged mass cancel starts only after a read of all feeds, and gives up its position after 1.5 s.

**Tests.** `refusal_ends_the_attempt_of_a_gateway_that_is_cut_off`, `answers_are_true_with_unequal_timeouts`, `fix_expiry.test.js` and `shard_stall.test.js`.
