# Each operator votes for the anchor from its own disk

## Problem

Order votes commit a block, and their receivers neither sign nor store them. So the last blocks on a disk have a QC but no proof of their commit. If a recovery drops such a block, it can lose a
receipt. If it keeps one that the lost chain had replaced, the block executes with sequence numbers that other events had, and a refund of one of those creates money. The files are equal in both cases.

Release 0.3.0 guessed. It counted the participants' "stopped disks", and took the third lowest of their ranks. Nine entries in `bugs/` concern that count or the refund check that patched it, and three of
those bugs were caused by the fix of another. These stayed open: backups of nodes that ran again counted, a removed or outdated entry changed the result, and the parent of an earlier anchor was dropped.

## Design

The operators state what the disks cannot: whether a group is *intact* or *lost*. Each then applies one pure function, `may_vote_for_anchor`, to its own disk.

- **Intact.** The parent is the highest block that a participant can execute. A voter needs a *live log*, the write-ahead log with which it would resume voting, whose highest QC is not above the parent.
- **Lost.** The parent is the highest block that a certificate proves to be final: a header, a client's receipt, a QC in the view after its parent's, or the QC of the latest anchor.
- In both, the parent must include every block that the voter's own disk proves, and the voter's `recoveries.toml` must not have abandoned it.
- A node that has approved does not start until it knows a later recovery. The record is beside the key, because a new data directory must not lift it.

The others' reports only propose the parent, and find plans that could not start. A false report can stall a plan, but cannot change what a vote means.

| option | result |
| --- | --- |
| Continue from the highest stored header | Every group takes part in a recovery, so this also cuts groups that lost no disk. After a kill, that header can be several blocks behind the last receipt. |
| Sync a proof of the commit before signing a header | Exact, but it puts signed order votes and a third log write on every order's path. |
| Take the step of 10^13 before the uncertain blocks | A withdrawal that has a receipt would get a second ID, and be paid twice. |
| Give intact groups no anchor | Only the destination's step voids the approvals of a credit whose debit is lost. |

**Cost.** Backups of killed nodes no longer keep the last block by themselves; its receipt does. In an intact group, two live logs can name a QC whose block no disk can execute.
The plan then [combines the logs](bugs/storage-live-logs-name-an-unexecutable-block.md).

## Safety argument

At most one operator is faulty, and a disk that was rolled back counts as that fault. An anchor's QC has two honest votes. A third signature binds each vote to "intact" or "lost", so only one kind has a quorum.

**An intact group loses nothing.** If a block B has committed, or can still commit, two of the three honest replicas have synced a QC of at least B's rank. One of them voted for the anchor from its live log, so the
parent's rank is at least B's, and every certified block of that rank extends B. No further block can commit, because two honest replicas do not start again. The parent may be uncommitted, but no other block has executed at its height.

One case needs care. The parent can descend from the anchor of an earlier plan that never ran, which outranks the blocks that it gave up. The output then shows the height below that anchor, and says that receipts above it may be lost.

**No ID is reused.** A block's IDs depend on its ancestors since the last anchor. Call those blocks an *era*. The claim is that the executed blocks of an era lie on one path. Consensus keeps that while a chain runs.
An intact plan extends the path. A lost plan's parent has executed before or is committed, so it is on the path, unless its proof is an anchor's QC. That anchor's plan chose the parent validly. Only a later plan that ran could
have executed a sibling, and a plan changes three keys. So an anchor counts only while fewer than three committee changes follow it. The committee chain is certified, so all operators agree on that.

**No lost receipt returns.** If a chain ran, two honest operators have its entry in `recoveries.toml`. One of them is among the next plan's voters, and refuses a parent of the earlier chain above that height.

**No money is created.** Each voter checks that every credit up to the parent has its debit in the source's parent. A refund names its debit's sequence number. If that debit is lost, no other event has the number, so the
shard rejects the refund. The former check of refunds is therefore gone. If a debit is lost, the destination must give up the credit and all later receipts, even with four intact disks: the account may have spent the funds.

## What the checks found

`model_check/anchors.rs` runs the real functions on every state of the consensus's model check. The faulty operator writes the plans, any honest ones apply them, and a chain that two have applied may run.

| search | plans |
| --- | --- |
| two plans after three views | 4,060 |
| three plans after two views | 16,093 |
| three plans after three views (ignored by default) | 96,894 |
| two plans of two groups with a transfer, after two views | 56,031 |

Each of eight mutations fails it: a backup as a live log, a lost group without a proof, no comparison with the highest QC, none with the own proof, an anchor that counts forever, an earlier anchor's loss that is not
reported, a parent that `recoveries.toml` has abandoned, and no check of credits. It assumes that each disk has the requests of its blocks, and has no shard move.

- **Two plans on one parent had one anchor.** The block did not name its epoch. With three plans, the commit of the first anchor counted for the second one, and the output denied a loss. Two replicas could also have executed
  that block in different epochs. Nobody had suspected this, and two plans do not show it. The anchor's segments now carry the epoch. A view that depends on the epoch was rejected: QCs of the lost chain below the anchor's view are still accepted, and two of them commit a block.
- **A remedy looped.** `qcx-lab simulate --disaster` runs the real steps, with crashes, a faulty operator and transfers. In 2 of 200 seeds, a refusal named a holder that had the parent only in its log, together with a height limit, which omits the log.
- **A log kept an abandoned block.** `apply` kept all blocks and QCs up to the parent's view. If the parent was an earlier anchor, those included the former chain's next block and the QC that commits it, and a replica executed it after a restart (1 of 400 seeds, on a disk that had been rolled back to that chain). It now keeps only the parent's ancestors.
- **A gap in history went unmentioned.** On real processes, the only recent disk was that of a replica which had installed a checkpoint and not yet fetched the older batches. The group traded, but never became ready. No plan can fill such a gap, so the output now names it.
- **A first guess for the anchor's proof was wrong.** It was to accept an anchor whose parent is at or below the heights of `recoveries.toml`. A sibling has the same height.

- **The surviving height depended on one disk.** A test on real processes stopped the only holder of the parent after all four had approved. The group never started, and the next plan lost receipts below the promised height.
  The first version required only that a holder had approved, but that one may be the faulty operator. Requiring two holders would force a copy of a backup in most recoveries. Instead, unless two voters hold the parent, each voter verifies the plan's
  blocks from its own disk to the parent, and `apply` writes them to its log. Either way an honest operator has them. The model check cannot find this, because it has no requests.
- **The output denied a loss that its own `--receipt` proved.** With snapshots in place of intact disks, it said "no receipt is lost". With a `topology.toml` from before a move, it never named the dedicated group.
  Both break the procedure's conditions, and a receipt is the only evidence of that. `approve` now refuses unless the plan keeps each of the command's receipts or its group is lost. This only withholds votes, so the safety argument is unchanged.
  The plan's receipts cause no refusal, because a faulty operator could add one of an abandoned chain and so block every lossless plan.

An approver's entry must still match its disk. Safety does not need that, but the count of holders does.
