# Deleting a cache of 0.2.0 restores the FIX sessions of 0.1.0

Found by a model-run test of upgrades. The directory had gone from 0.1.0 to 0.2.0, and `cache` was deleted before the first start of 0.3.0. The gateway accepted a Logon without a reset, and reused sequence numbers.

**Cause.** Release 0.2.0 records its import only in `cache`. Without that, the directory has the same files as one that comes directly from 0.1.0, whose sessions must continue.

**No fix in the code** can tell the two apart from the directory. The manual now says to delete `orders` first. **Cost.** None. There is no test, because both cases have the same input.
