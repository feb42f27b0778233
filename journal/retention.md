# Retention

History grows by about 2.5 TB a day at peak, and nothing could leave it: a node took every missing file for a gap, fetched it
from its peers and failed `/ready` until then. [The guide](../docs/storage.md#retention) describes the result.

## Who decides

| option | verdict |
| --- | --- |
| each operator configures a height or an age | Rejected. A node with a new disk would wait for batches that its peers have deleted, and could not tell that from three faulty peers. |
| a signed file beside `committee.toml` | Rejected. It must reach every node, follower and restore by hand. |
| an approved event, kept in the shard's state | Chosen. A checkpoint carries it, so a new disk or follower learns it with the state. |
| a time instead of a height | Rejected. Files, gaps and backups are named by height. `qcx prune --height-at` converts. |

A node applies the lower of the approved height and that of its older checkpoint, because a restart may replay from there. So a
mistaken approval cannot remove a batch that a node needs to run. The node deletes nothing itself, but a replaced disk does not fetch the released batches.

## What an old ID gets

Deduplication never depended on history; only the answer does. A lookup that finds nothing while batches below the retention height
are absent answers `pruned`, with two exceptions. The state proves that a number is unused or an index is in the future: the answer is
then empty at once, without a search. Or the state is ahead of the published history: the answer is `unavailable`, since the match may be on its way.

A client confirms a repeated order's bot from the account's previous update, if the order's leaf names none. That update can be pruned although the order is a second old, as for an account that was dormant, and the repetition then ended as unknown forever.
One of 300 resubmissions in a model-run test showed it. A node keeps whole batches, so a pruned update is of an earlier batch than an outcome that it serves, and the order had no bot.

Gateways map client order IDs by reading an account's whole feed. We considered an index of tags that is never pruned, which grows without
bound, and IDs that carry a time, which changes the API. Instead, a gateway that lacks a pruned update refuses that account's orders. That is safe, and it is a known issue.
[It still cancels, and serves the other shards](pruned-feeds.md).

## When a node adopts the height

The first version read the approval from the newest checkpoint. A model-run test filled all four disks and then approved a height, which no node adopted: a checkpoint needs orders, and space.

| option | verdict |
| --- | --- |
| The approval forces two checkpoints | Rejected. It changes the replicated schedule, and a disk below `checkpoints.min_free_bytes` skips them anyway. |
| `qcx prune` reads the approval from the venue | Rejected. The node would take the deleted files for gaps. |
| Execution reports the approval | Chosen. A restart replays the block and reports it again. The older checkpoint still bounds the height, which keeps two checkpoint intervals at most. |

Peers can now prune before any checkpoint holds the approval. So a replica that has downloaded a checkpoint treats an approval that it executes before its next one as a part of the download.

The known issue's test had no checkpoint at all, and expected height 2. No design that replays from genesis can release height 1. Its replacement first writes two checkpoints, then makes the disks too full for orders and for checkpoints, and also requires that files are deleted.

## A group without shards

A frozen shard executes nothing, and its final state must stay as the added group has verified it. So one of the moved shards executes the approval, which names its group. Each replica of the added group
passes the approvals for earlier groups to its operator's source replica, on the link that carries lookups. It repeats them in each session, so a replaced disk learns them, and an emptied added group passes them on in turn.
A follower learns them only if it has the later groups too. Otherwise it keeps its history, and a new one would wait for batches that the voters have deleted.

## The state from which an audit starts

A downloaded checkpoint is the newest, so the batches between the retention height and it cannot be replayed. A model-run test replaced all four disks in turn, after which nobody could audit them.
So such a replica counts as incomplete until it has an earlier state, and each replica retains one after an approval. At first its operator had to copy the file, even for a node that had only been paused.

| option | verdict |
| --- | --- |
| Download one peer's file, and compare it with the certified header | Rejected. The header does not cover the ordering state, the decoder would read unauthenticated bytes, and a liar could offer a late file. |
| Download the checkpoint that two peers sign as their earliest | Chosen. It is the existing discovery and download with one more request. One signer is honest and complete, so the replica loses nothing that this peer has. |

Two peers have the same one unless it was staggered. Nothing is staggered while a replica is absent, so a node that missed the retention height always finds two, unless their writers skipped different checkpoints. A disk that is replaced after heavy load still needs the copy.
The choice of the retained checkpoint still follows the approval in the newest checkpoint, and not execution's report, whose timing differs between replicas.

## `pruned` and followers

`pruned` ends a client's attempts, so it must not be said while a server that the client knows has the answer. It was, in four ways: the follower needed over 100 ms, was not connected yet or not current, was not the one of several that got the first attempt, or the shard had moved.
The one voter that kept its files in a slow archive lost the same race after 200 ms. Now every follower of the shard's group is asked once two voters have said `pruned`, and the answer waits up to 3 s for all voters and followers.

| how a follower serves the history from before a move | verdict |
| --- | --- |
| It authorizes the lookup by the frozen shard's keys | Rejected. A key that is revoked after the move could read the account's old history forever, and a new key could not. |
| The source voter forwards the lookup to its followers | Rejected. It needs new peer messages, and makes an auditor's follower serve clients. |
| It follows the added group too, which authorizes the lookup and passes it to the source group in the same process | Chosen. It is the voters' path without the connection. |

While a client lists a follower for a shard's earlier group but not for the next, it reports no `pruned` for that shard, and the call times out as unknown.
The known issue's test expected the outcome from a follower of the source group alone. Its replacement requires that timeout first, and the outcome and the whole market feed once the follower has both groups.

## Limits

- A replica cannot tell whether a copied file is the earliest, and a backup does not hold the marker of a missing one.
- A replica that downloaded its state before any approval has no retained checkpoint from before that. After a later approval below it, its audit starts at its own first one, and says so.
- The simulator does not prune. The tests use real processes: `crates/qcx/tests/cli/retention.rs`, and `pruning.test.js` for the gateway.

## Tests that expected the wrong checkpoint

Three tests compared a downloaded checkpoint's height with that of one fixed peer, and one failed with 132 against 136. The first guess was that this peer was the odd one out. Repetitions under load refuted it, and showed two causes.

| observation | cause | the test now |
| --- | --- | --- |
| In 2 of 16 runs, the replaced disk of an emptied group audited from an earlier height than all three peers, such as 224 against 228. | By a second reader's analysis, an emptied group retains no checkpoint on an approval, because its frozen shards never hold that approval. Its peers offer a rotating checkpoint, and then rotate on. That is a known issue. | requires a start from the retention height on, and no later than that of two peers |
| In 2 of 32 runs, the paused node stayed without a base. | Probably all three writers had skipped different checkpoints, which needs the documented copy. | repeats its set-up until two peers have the same, and then requires exactly that height |

`qcx prune` now [computes one checkpoint for all operators](bugs/storage-pruning-leaves-no-common-checkpoint.md), so these tests are exact again, and the manual copy is gone.
