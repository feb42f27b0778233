# Exports, and audits from a checkpoint

A venue could not produce a daily report or its liabilities, and every audit began at genesis.

## Old state

Balances at midnight need the state at midnight, and a node kept only its two newest checkpoints, which are seconds old.

- Undoing later receipts would repeat the engine's accounting, and could not be compared with a state root.
- A replay from genesis grows with the venue's age.
- Chosen: the node renames the last checkpoint of each hour instead of deleting it. That writes nothing more. At peak it keeps
  about 65 MB per hour, beside about 100 GB of history. It is the last and not the first, so that a report that ends on the hour replays only seconds.

A checkpoint file has no signatures. Its header is also in history, with three, and the state root is computed again. That root does not
cover a lagging shard's state, so such a checkpoint is skipped. For the same reason, a shard that lags at the requested height
is replayed again, to its last published block.

A transfer between its debit and its credit is in no balance. The shards keep only transfer indexes, not amounts. Searching history for each
would let one abandoned transfer slow every later report, so the export counts them, and the table `operations` has their amounts.

## The audit's speed

The history had 5,503,350 events of `peak`, including its setup. Runs alternated on an otherwise idle 32-vCPU machine.

| replay | seconds | CPU seconds | lag when following at peak |
| --- | --- | --- | --- |
| All shards finish each block before the next begins. | 9.8, 9.3, 9.0 | 29 to 33 | 0.78 to 0.90 s, on 1.9 cores |
| Up to 256 blocks are queued, and each job starts its successor. | 3.8, 3.7, 3.8 | 36 to 37 | 0.32 to 0.38 s, on 2.2 cores |

The first version was expected to reach five times peak. While following, it needed 0.8 s for each second of history: a block of a few hundred
events is one job, so one thread executed most events. Lag is the age of the last audited batch when the audit prints its line, once a second.
The load's p99 was 35 and 36 ms beside the first version, and 42 ms in one run beside the second. No run without an audit was made.

Leaves are grouped by account, and the conservation check applied them in that order. A deposit that was traded and withdrawn by another
account in one batch could therefore underflow the supply. It now applies them by sequence number.

## Files

The `parquet` crate without Arrow adds 10 packages to the lock file. An `Amount` can have 39 digits, and DuckDB's exact decimals have at most 38. Any account
can request such a price, so the table `orders` moves it to `raw_record`. In the other tables it needs the custodians' deposits, and fails the export,
because a null would make a sum silently wrong.

On the history above, PyArrow read the last row group of each table. In DuckDB, each of the 442,176 balances equalled the sum of its operations and trades, and
the 88,332 trades equalled the count in the clients' receipts.

## The export's speed

These are all four tables for 5,500,000 events of the `peak` profile, including its setup. Parquet ran three times and CSV twice, on an idle
32-vCPU AMD Zen 5 guest, with history in the page cache.

| format | seconds | CPU seconds | size |
| --- | --- | --- | --- |
| Parquet | 3.5 to 3.9 | 27 | 123 MB |
| CSV | 2.5 | 26 | 830 MB |
