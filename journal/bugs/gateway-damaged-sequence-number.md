# A damaged sequence number in the cache went unnoticed

Found by a model-run test of the gateway. One value made a cancelled order open again, and another made every run panic at its first commit.

**Cause.** fjall's checksum does not cover the number, and its counter overflowed.

**Fix.** A cache with a number of 2^62 or more is rebuilt, and so is one on which fjall panics while opening. The batch markers already detect numbers that are out of order.

**Test.** `orders::cache::tests`.
