# An archive that returned after the start escaped the check for a recovery by 0.2.0

**Found** by a model's reading, when [the check](../old-stored-data.md) was written. It was never shown on real processes.

**Cause.** A node that could not reach its archive checked only its local history, and started. Its directory already listed the archived files, so it read them, with any abandoned batch, as soon as the archive returned.
An empty mount point was worse: it passed the check for good.

| option | result |
| --- | --- |
| Forget the archived files until the next start | The node would fetch its whole history from the peers. |
| Check when the archive returns | Lookups read an archived file on demand, so every read would need a gate, and the failure would stop a running node. |
| Refuse every unchecked start without the archive | A new disk could not rejoin during an outage. It knows no archived file, and so reads none. |
| Refuse only if the directory has imported archived segments | Chosen. |

**Cost.** In a venue with three or more committee changes, the first start after a restore, or after an upgrade from a release without the check, needs the archive. The error names the remedy for a lost one.

**Left.** A new disk whose first start meets an empty mount point is checked with what it has. A volume that is mounted later is judged only by `recoveries.toml`, which the peers' starts have required to be complete.

**Test.** `unchecked_directory_does_not_start_without_its_imported_archive`.
