# Snapshots have their own types

## Problem

The snapshot format was the `serde` layout of the engine's structs. A replayed checkpoint must have its original digest, so no field of an order
or an account could move. New state went into an "extension" and then into a "prefix", and code read paths such as
`extension.prefix.returned_debits`. Rules version 5 was about to add a second prefix.

## Options

| option | result |
| --- | --- |
| Convert the whole state to a struct of the format | Not built. It would copy 2,000,000 orders for each checkpoint. |
| Keep only readers of the old formats | Impossible. A shard under old rules must write the old bytes, or the audit of its checkpoints fails. |
| A separate set of record types for each format | Not built. Formats 1 to 4 share nearly all records. |
| Versioned records, converted one at a time, which each format arranges | Chosen. |

Rules version 5 writes the flat format 4. Five small values with a compact form of their own, such as the set of used numbers, still encode themselves.
The engine no longer counts the orders that have a bot, which only shortened a search of format 2's writer.

## Checks

Under rules versions 1 and 4, the benchmark's leaves and snapshots have the same hashes as those of 0.3.0, and the stored venues of all three releases open.
Five alternating runs on a saturated host encoded 7 MiB in 30 to 47 ms before and in 36 to 69 ms after, and decoded it in 66 to 216 ms and in 85 to 192 ms.
That noise would hide a difference of a quarter, so the comparison needs an idle machine.
