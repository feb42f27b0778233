# A long stall wrote the pooled requests again every 20 s

**Found** by a model-run review of two earlier fixes, and reproduced in a unit test.

**Cause.** A request that retains over 4,096 write-ahead log records is copied to a new record, so that the old ones can be freed. [Another fix](k17-fair-order-across-restarts.md) writes up to 100 records per second in a stall.
After 41 s, the older half of the pool was therefore copied, and nearly all of it every 20 s after that. A stall frees no record and removes no request, so the log grew with the square of its length.

**Fix.** Requests are copied only if the horizon has advanced since the previous check. The block that ends a stall also sequences or expires its requests.

**Cost.** None.

**Test.** `request_of_a_long_stall_is_written_once`, which fails without the fix.
