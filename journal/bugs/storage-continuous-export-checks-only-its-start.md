# A continuous export omitted and invented trades

**Found** by a model-run test of the storage tools, in four forms. After a disaster recovery, `export --follow` failed once and then resumed, with 20 abandoned trades and without 17 to 26 final ones. It omitted a group that its node gained. A `--from` in the future exported from now on. A group that awaited its move failed every audit and export of its node.

**Cause.** The groups, the recoveries and the position were checked once, at the start. The position then got the digest of the new chain before that chain was checked. A time became a height at once, even if no batch had reached it.

**Fix.** Each round lists the node's started groups and their recoveries, and repeats the checks of the start if they differ. `audit --follow` takes up new groups in the same way. A position advances only if the next batch extends it, and has its epoch, so that a shorter new chain is noticed too. A group has no position until a batch reaches `--from`. A waiting group is omitted with a warning. With `--to`, that needs proof: the node's source groups must still have its shards.

**Cost.** Each round reads the configuration. The epoch has a file of its own. It was first a key of the position, and a model-run test of upgrades found that 0.4.0 then refused to resume after a rollback.

**Tests.** `continuous_export_follows_a_move_and_its_start_time` and `continuous_export_never_resumes_across_a_recovery`.
