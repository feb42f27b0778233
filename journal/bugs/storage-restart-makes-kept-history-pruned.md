# A restart turned kept outcomes into `pruned`

**Found** by a model-run test of the storage tools. After a retention approval nobody removed a file, and the nodes restarted. 200 of 200 old orders got `pruned`. A second test started the one node that kept its files with an unmounted archive, and got the same until its next restart.

**Cause.** The retention height did more than end the backfill. Stored heights below it were never indexed, so those of the last memtable were lost at a restart. A lookup called any failure below it `pruned`. An absent released file was forgotten, and never sought again.

**Fix.** Those three exceptions are gone. Every stored batch is indexed. A lookup answers `pruned` only if each height that it skipped is released and not stored, and otherwise `unavailable`. An absent released file causes a listing, and returns like any other.

**Cost.** After a prune, old lookups answer `unavailable` until the next listing of the archive, which the first of them causes within 5 s. A node with pruned files sends one request to its archive every 5 s until its restart. Readiness does not wait for the index of released heights.

**Tests.** `released_segments_leave_and_return_like_any_other`, and `kept_batches_are_served_after_a_restart_without_their_index`.
