# FIX tests depended on the date and the time of day

Found by CI. `upgrade.test.js` failed on every day after its fixture was written, and `faults.test.js` failed at
midnight UTC.

**Cause.** The test client was a QuickFIX daily session that ended at 00:00:00. It logged out then, and reset a store
that had begun on another day.

**Fix.** Its daily boundary is now 12 hours from the start of the tests, and the upgrade test sets the start time of the
unpacked store. The fixture is unchanged. That fixture also has a retention of three days, so the same test would have
failed again from 2027-01-11; it now raises the retention. A customer's daily reset could [lose a
fill](fix-timed-out-logon-loses-fills.md), which was a bug of the product.

**Test.** The existing tests, with unchanged assertions.
