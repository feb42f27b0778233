# A recovery refused an intact group whose logs each lacked a request

**Found** by the simulator, in 10 of 1,557 recoveries of a group. Two live logs had the QC of a block that no disk could execute, so nobody could approve the plan. The group first had to run until it had caught up, or count as lost.

**Cause.** A vote covers only the requests that its own block names. Each replica can thus lack a different request of the same chain.

**Fix.** If three live logs would not vote for any participant's tip, `join` adds its log beyond its history to the plan, and computes the tip of all those logs. That tip has no holder, so each voter verifies its blocks from its own disk, and stores them in `apply`.

**Safety.** The rule for votes is unchanged. The merged tip is verified like a participant's, which a faulty operator can also choose freely, and it counts for no quorum of reports. Two honest voters have stored each certified block with the requests that it names, and one of them takes part. So the logs suffice.

| option | result |
| --- | --- |
| Vote for the highest executable block | The next one can have receipts, because execution does not wait for the log. |
| Always pass the logs | It saves a pass, but enlarges every plan for a case of under 1%. |
| Write the others' requests into the own log at `join` | A plan that is never approved would change an intact disk. |

**Cost.** In that case, every operator joins again, and then the one with the newest disk. Logs above 96 MiB in all still need the former remedy.

**Test.** `live_logs_that_each_lack_another_request_lose_no_receipt`.
