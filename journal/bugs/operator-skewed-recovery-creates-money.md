# A recovery created money if the lost group's clock was ahead

Found by a model-run test of disaster recovery. With the source group five minutes ahead, every node approved a plan that kept a credit without its debit, and 1,000 USD became 1,900.

**Cause.** The search for such credits ended 60 s before the oldest tip's time. Nothing bounds the difference between two groups' times.

**Fix.** The search compares no times. A checkpoint holds the index of every transfer and refund that its shards have sent and credited. Each participant adds its checkpoints' debits to the plan.
An approver reads the batches above its own checkpoint, and continues below it until each credit of that checkpoint is accounted for: two participants report its debit, or the search has
checked it, or a later debit between the same shards survives.

**Safety.** One of two reports is honest. An honest checkpoint is a prefix of the surviving chain, because a plan with a disk of an abandoned chain is refused. Whoever passes the plan on can edit it, so a report
is signed with its group, epoch and height. One above the surviving height is ignored, because it could come from an earlier draft. A missing report only lengthens the search.

**Rejected.** Always searching back to genesis reads the whole archive and [fails at an old gap](operator-recovery-reads-whole-archive.md).

**Cost.** A plan grows by about 10 bytes per pair of shards and 40 per refund, for each participant. If only one disk has the source group's checkpoint, the search goes back to the newest surviving
transfer from each of its shards, and to every refund. A shard reports at most 65,536 entries divided by the number of shards; its later refunds are searched. Earlier builds cannot read the new plans.

**Test.** `qcx-replica`, `storage`: `unbacked_credit_is_found_if_the_source_clock_is_ahead`. `qcx`, `cli`: `search_for_credits_ends_only_where_two_signed_reports_cover_the_checkpoint`.
