# `/ready` passed with a damaged batch

This remained of [K11](storage-damaged-history-is-not-noticed.md). A started node was ready before it had read any of its history.

**Cause.** Stored heights come from file names.

**Fix.** `/ready` waits for the scrub's first pass, which runs 16 times faster than later ones. Voting and trading do not wait.

**Cost.** By calculation, at least 64 s per 16 GiB of local history until `/ready` after each start, with reads of up to 256 MiB/s.

**Remains.** Only a read finds damage, so damage after a pass is unknown until the next one. The scrub omits the archive: a day at peak
writes about 3 TB, so readiness would follow a restart by over three hours per archived day. `qcx audit` reads it.

**Failed attempt.** The archive's listing also verified each object's checksums, and reported a damaged object as lost. The damaged batch then became a gap, and the other
29 archive tests passed. But `/ready` and all uploads wait for that listing, at each start and every hour. By calculation, a pass at 256 MiB/s exceeds an hour from 1 TB on.
A background pass would avoid the wait, but `/ready` would still pass before it reaches the damage.

**No complete fix exists.** Take two runs that differ only in a bit that flips after the node last read it. The node has the same inputs in both, so `/ready`
gives the same answer. Even a full read for each request leaves the bits that flip during that read. A lookup verifies what it reads, so no client gets a wrong answer.

**Test.** `qcx-replica`, `storage`: `no_status_shows_a_complete_history_before_the_scrub_has_found_the_damage`,
`local_damage_counts_as_stored_until_the_next_scrub`. `qcx-archive`:
`damaged_archived_batch_counts_as_stored_until_it_is_read`.
