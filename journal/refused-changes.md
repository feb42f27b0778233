# The changes that CI refused

Work after `814742e` failed CI because of [a race](bugs/r1-console-test-race.md) and [the date](bugs/r2-r3-tests-depend-on-the-date.md) in tests that it had not changed.
It mixed bug fixes with speed work. Its single commits did not survive, so `62981b7` holds the whole tree, and the next commit reverts it. Each fix was then decided again.

| change | kept? | why |
| --- | --- | --- |
| `fb6c94c`, the refusal of late blocks | Rewritten | It made a seed miss the 2 s bound. [The new rule](bugs/k2-executes-after-timeout.md) applies in two views only. |
| Refunds, and `35a9a54` for their disaster recovery | Redesigned | [The first design](review-of-refunds-and-fences.md) could create money; see [the new one](bugs/k5-transfer-refund.md). |
| `8a4913d` and the other commits | As below | Their boundaries are lost, so the remaining rows go by subject. |
| `9fcde04`, a test's workload | No | A failing fault test must not be changed to pass. |
| [View timeouts, a deadlock and two checks](slow-recoveries.md) | Yes | They fix [missed bounds](bugs/k14-view-timeouts-diverge.md). The tighter check of shard lag was not kept. |
| [Denied approvals](denied-requests.md) | Rewritten | See [the fix](bugs/clients-unauthorized-approval-executes-later.md). |
| [The depth index](depth-index.md) | Changed | It [ends false rejections](bugs/k19-failing-fok-orders.md), and now belongs to rules version 3. |
| [Reply flow control](reply-flow-control.md) and the cancellation credit | Yes | They [bound a node's memory](bugs/k19-unread-replies.md). Shares by address were not kept. |
| [Conformance checks of reports](go-live-conformance.md) | No | They fix no bug. [Other gaps](bugs/t3-conformance-gaps.md) of that suite were closed. |
| [Checkpoints](checkpoint-latency.md), [wake-ups](ordering-wake-ups.md), [resubmissions](resubmissions.md) | No | Speed work. |
| Parallel CI | Rewritten | The new tests lengthened the run, so the checks after the Rust tests run in two sequences. |
