# A transfer to a stalled shard made a later withdrawal fail

**Found** by a model-run test of the fix for [a transfer's call order](clients-transfer-ignores-call-order.md), which caused it. The withdrawal in the healthy source was never sent.

**Cause.** The held debit blocked its queue for the whole timeout, and the events of the next 2 s shared its deadline.

**Fix.** An event waits behind held ones for at most half of its timeout. Then they fail as not sent, so call order still holds. A transfer that delays nothing keeps its whole timeout.
Separate deadlines alone would leave no time to a withdrawal that starts together with the transfer.

**Cost.** Such a transfer fails although its destination might have answered in the second half.

**Test.** `stalled_destination_does_not_fail_later_calls_in_the_source`.
