# Verified backups, and the abandoned chain

Sixteen bugs in `bugs/operator-*` had one cause: a file was identified by its name and size. So a damaged, replaced, incomplete or
abandoned file passed as current.

## Backups

Objects are named by their hash, and a manifest that is written last lists one backup. No upload can then change the previous backup,
and a restore never mixes two. A new backup must hold every height of the previous one, unless a recovery has abandoned it.

| option | decision |
| --- | --- |
| Trust an object that an earlier manifest lists. | No: damage in the location would show only at the restore. Each run now reads all local files and all objects. |
| Keep several generations, and restore an older one if the newest is damaged. | No: that would lose receipts with exit code 0. |
| Drop a segment from the backup once the node has archived it. | No: the backup may be its only intact copy. |
| Save a node with a gap. | No. So a node that is backfilling has no new backup. |

## The abandoned chain

A recovery's epoch identifies the new chain. The list of recoveries must outlive a disk, so it is beside `committee.toml`.

| option | decision |
| --- | --- |
| One archive prefix per chain. | No: every reader, marker and listing would need the prefix. Moving the abandoned objects once changes no reader. It needs the right to delete objects. |
| A marker alone says that a directory is current. | No: a node that follows the new chain and gets `recoveries.toml` later would lose its history. The epoch of the last batch decides, and the marker only spares later starts that read. |
| Abandon the archived batches above a backup. | No: they have receipts. The restore copies them. |

A recovery by 0.2.0 left no record. A restore refuses its backup if two segments disagree, but cannot recognize one that holds only the
abandoned chain, and its archive is not cleaned.

An operator without `recoveries.toml` is not protected from its own earlier backups, nor from an archive that no `apply` has seen.

## What a backup and a restore accept

A group's backup fails if a batch is missing or corrupt, if the log, the final state or the newest committee file is damaged, if the node is behind the previous backup,
or if the location holds a damaged manifest, an archive or a backup without a manifest. A write that a power loss has torn counts as damage until the node restarts.

Two exceptions keep a damaged venue from having no backup at all. A gap up to the newest checkpoint, and below the last batch, is accepted with a warning once all three peers have repeatedly answered that they lack it too.
Between `qcx disaster-recovery join` and the node's next start or restore, every such gap is, and so is a torn write above the last batch of a segment that `join` has read. The new backup keeps the previous one's segments for those heights.

The backup of a stopped node holds a copy of its write-ahead log, which only a disaster recovery reads. A restore omits a damaged index file or checkpoint. Above a gap, it takes archived batches only from a retained checkpoint on.
`--below-height H` restores exactly the batches below `H`, or fails and names a height that works. Until a restore succeeds, the marker `restore.incomplete` makes every other command refuse the directory.
