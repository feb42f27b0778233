# One operator gave a successor a false state

**Found** by a model-run test of the procedures. An operator changed a used number in its `00000000000000.state` and repaired the checksum. A successor copied that file as the manual says, passed `/ready` and the audit, and took its seat.
The two then signed `unused` for a filled order.

**Cause.** The file's certificate covers the state root, which omits used numbers, keys and stop terms. A voter gets the file from its own source replica, but a follower gets it from one other operator.

**Fix.** A follower with `seat` asks its sources for the digest of their final snapshots, and starts from the file only when two match. Two that differ stop it, with the remedy. Until then a marker lies beside the file,
and a voter that finds the marker copies the states from its own source replica again. So skipping `/ready` does not help the liar either.

| other option | why not |
| --- | --- |
| Hash the whole snapshot into the root | Every move would pause for the encoding and the hash, and stored files would stay unprotected. |
| Start only from a checkpoint, which has two signers | A young group has none, and the file also decides which lookups go to the source group. |
| Check every follower | One without a seat signs nothing, and would no longer start with a single source running. |

The first version sent its request on the consensus lane, which a follower lacks. The reproduction then passed, because no successor ever became ready; only the test with an intact file showed that.

**Cost.** Two new follower messages, which 0.4.0 ignores: a successor of an added group needs two upgraded sources. Each replica hashes the snapshots once per start or move, off the move's pause.

**Test.** `successor_starts_only_from_final_states_that_two_sources_confirm`.
