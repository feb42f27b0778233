# A transient 404 hid archived history until a restart

Found by a model-run test of the archive. After 6 s of 404 from every endpoint, an old order had no outcome and no node was ready.

**Cause.** One failed read made the whole segment a gap, and nothing read it again.

**Fix.** A node treats a bucket's 404 as an outage and lists the archive within 5 s. Only that listing makes a gap. It also lists a
nonempty archive that lacks its newest file, which by reading blocked uploads for up to an hour.

**Cost.** The repair of a deleted object starts up to 5 s later.

**Test.** `absent_object_is_not_lost_before_a_listing`.
