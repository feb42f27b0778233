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

A node applies the lower of the approved height and that of its older checkpoint, because a restart replays from there. So a
mistaken approval cannot remove a batch that a node needs to run. The node deletes nothing itself, but a replaced disk does not fetch the released batches.

## What an old ID gets

Deduplication never depended on history; only the answer does. A lookup that finds nothing while batches below the retention height
are absent answers `pruned`, with two exceptions. The state proves that a number is unused or an index is in the future: the answer is
then empty at once, without a search. Or the state is ahead of the published history: the answer is `unavailable`, since the match may be on its way.

Gateways map client order IDs by reading an account's whole feed. We considered an index of tags that is never pruned, which grows without
bound, and IDs that carry a time, which changes the API. Instead, a gateway that lacks a pruned update refuses that account's orders. That is safe, and it is a known issue.
[It still cancels, and serves the other shards](pruned-feeds.md).

## Limits

- Peers serve no retained checkpoint. A model-run test replaced all four disks in turn, after which nobody could audit the retained batches, and the audit did not say so.
  A download needs new messages and a bound on what one faulty peer can send. Instead, a replica without such a file counts as incomplete until its operator has copied one, and each
  replica retains one after an approval, so that there is one to copy. It cannot tell whether it got the earliest, and a backup does not hold the marker.
- A group whose shards have all moved away cannot receive a further approval.
- The simulator does not prune. The tests use real processes: `crates/qcx/tests/cli/retention.rs`, and `pruning.test.js` for the gateway.
