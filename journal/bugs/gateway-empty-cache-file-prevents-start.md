# An empty cache file prevented every start

Found by a model-run test of the gateway. The gateway exited with "Invalid argument".

**Cause.** fjall seeks before the start of a truncated file, and that OS error did not count as damage.

**Fix.** It now does.

**Test.** `orders::cache::tests`, which truncates each file in turn.
