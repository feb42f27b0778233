# A volume that was mounted late needed two restarts

**Found** by a model while it examined a reproduction script that sometimes timed out with "a node is not ready".

**The timeout was correct.** On a slow host, the nodes archived their first segment before the script's backup, which omits archived files. After the recovery with empty mount points, no node had those heights. The plan named the gap, and `/ready` failed.
The first guesses, a replica that lags under load and a hang in the scrub, were wrong: all four reported `backfilling`, with the same missing batches.

**The bug** showed when a variant forced that order, and then mounted the volumes as the manual says. The restarted node stayed `backfilling`, although its archive had the batches.

**Cause.** The node had archived to the bare mount point and imported that, so the start skipped the import. Its listing then found files missing, which only scheduled an import for the start after that.

**Fix.** A start asks a directory archive for its newest known file. If that is absent and others exist, this start imports the archive, with all checks of an import.
Importing in the running node was rejected, because the checks for unrecorded recoveries can only refuse a start.

**Cost.** One request per start, and 3 s with a hung mount. A bucket is not asked, so that an outage delays no start; after a change of `archive.location`, its unknown files still need a second restart.

**Test.** `first_start_with_another_volume_imports_its_files`.
