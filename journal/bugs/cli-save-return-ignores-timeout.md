# `refund-transfer --save-return` ignored `--timeout`

**Found** by a model-run test of the procedures. The command did not end while the archives were unreachable.

**Cause.** It followed the destination's feed from index 1, and a feed has no deadline.

**Fix.** It looks up single updates, each with the timeout, from the latest backwards. A recent return needs no old history.

**Cost.** One lookup per update, so denying a return in a long history takes more round trips.

**Test.** `search_for_a_return_ends_if_the_archive_is_unavailable`.
