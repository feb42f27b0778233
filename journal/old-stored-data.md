# What earlier releases stored: open it, or refuse it with a remedy

## A disaster recovery by 0.2.0

**Problem.** Such a history gave two wrong answers. A feed that resumed after lost updates skipped their replacements, because that release raised no sequence number. And beside a newer archive it kept abandoned batches
in place of the new ones, so an executed order could get "never executed".

| option | result |
| --- | --- |
| Clients count every committee change as a recovery | [Tried](bugs/clients-feed-misses-recovery-by-0.2.0.md). It refuses valid cursors after a key rotation. |
| The start removes abandoned files | [Tried](bugs/storage-recovery-without-record.md). A handwritten entry with a wrong height would remove intact history from all nodes at once. |
| Mask abandoned heights at each read | The index files claim to cover those heights, so a search without a match would still be definite. |
| Tell operators that clients must discard their cursors | A cursor of the lost chain and one of the new chain are equal bytes, so nothing would enforce it. |
| Refuse to start, with a remedy | Chosen. |

**The remedy for feeds already existed.** A client checks a cursor only if the shard's recovery epoch has changed, and then requires that the update before it is in a header of the cursor's epoch. So one more recovery, by a current
release and with intact disks, makes clients check every old cursor. Those of the surviving prefix pass, and all others are refused. No client code changes.

**Detection.** A recovery raises the epoch by three or more between two batches. The start bisects for such steps. One is harmless if the headers link and the block is not an anchor of 0.2.0. Otherwise the node needs the entry in
`recoveries.toml`, then a later recovery, and then no segment with an abandoned batch. It names those files and moves none.

An earlier check at each start was removed because it stopped venues without a remedy, and blocked a rejoin during an archive outage. This one has a tested remedy, and runs once per directory, because no later release creates such a history.
An unreachable archive is checked at a later start, and prevents this one only [if the directory has imported it](bugs/storage-unchecked-archive-returns.md).

## Other old data

- **S3 prefixes.** The library percent-encoded `ü`, `~` and `%` in keys, so a backup that another tool had copied to the written prefix was not found. Refusing such prefixes would strand the existing backups.
  A group's first request now lists the encoded prefix, if it differs, and keeps using it if it has objects. Objects under both are an error, since nothing shows which are current.
- **Extending a backup of 0.2.0** is deleted. It was a second copy of the rules for keeping files. Such a backup still restores, and a new one needs a new location.
- **`*-spare` files** of 0.1.0 are no longer removed. Nothing reads them.
- **`threads.cpus` and `threads.idle_poll_ms`** stay as ignored settings. Deleting them looked harmless, but a run of 0.1.0 showed that its `qcx cluster up` writes `cpus` into every node's file, so that directory would not open.
- **Group directories without an owner** [cannot be checked](bugs/storage-group-directory-of-other-operator-is-adopted.md), so that is a stated limit of the upgrade.

**Tests.** `qcx`, `cli`: `old_recoveries::*`. The one for mixed chains builds its history with the current program. `qcx-archive`: `object_directory::tests`, `backup_of_an_earlier_release_is_not_extended`.
