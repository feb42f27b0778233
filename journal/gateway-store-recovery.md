Superseded by [replicated-order-ids.md](replicated-order-ids.md).

# Recovering the gateway's store

## Problem

A lost client order ID lets a repeated request execute twice. A power loss must not prevent a start, and any other
loss must. Reading fjall 3.1.14 showed six violations. Each has a test in `orders/recovery` that failed first.

| state of the disk | former result |
| --- | --- |
| The last batch has its trailer, and lacks a sector inside a value. | No start: `ChecksumMismatch`. |
| Power failed while fjall created the database. | No start: its journal file already exists. |
| A journal file is damaged, and a later one is intact. | Silent loss. fjall truncates the first and replays the second. |
| The journal is damaged, and only the keyspace with the log sequence was flushed. | Silent loss in the other keyspaces. |
| A batch has a later record of one account, and the lost batch an earlier record of another. | Silent loss. The check used the maximum over accounts. |
| `write-ahead.log` is missing. | Silent loss of the records after the last batch. |

The data directory's lock was also released once the log was open. By reading, a second gateway could then erase a
log write in progress before fjall's lock stopped it.

## Options

| option | result |
| --- | --- |
| Parse and verify the journal before fjall opens it | Rejected. It repeats fjall's format, and misses a deleted file. |
| After a checksum error, remove the last trailer and open once more | Chosen. fjall then discards that batch itself. A second error is damage to a durable batch. |
| One batch number in each keyspace | Rejected. A later journal file overwrites it, which hides the gap. |
| One key per batch, kept forever | Rejected. It grows by up to 864,000 keys a day. |
| Each batch inserts its marker into each keyspace and deletes the previous one | Chosen. A gap leaves an extra marker. It adds six entries to a batch; that cost is not measured. |
| Create the database under a temporary name, after a first log record | Chosen. A database with an empty log then proves a loss. |

The first version kept batch 1's marker forever, to detect a gap at the start. A test showed that it hid a gap right
after that batch, so the permanent marker is a separate one.

Damage to the log's last group still looks like a torn write. Telling them apart needs a second fsync before each send.
The tests edit files; no real power loss was repeated.

A false refusal would also prevent a start, so a one-off test killed a writer 40 times within its first 80 ms, and 30 times
while it wrote 5,467 batches through 27 journal files, with flushes and compactions. Every next start succeeded.
