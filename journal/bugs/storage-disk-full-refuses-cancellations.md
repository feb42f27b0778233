# A full disk refused nearly all cancellations of a burst

**Found** by a model-run test of nodes and disks. Of 3,000 cancellations, 256 executed in 10 s.

**Cause.** The limit applied to the offered rate, which refused retries kept above it.

**Fix.** A token bucket counts only admitted cancellations: 1,000 per second, with a burst of 10,000.
A cancellation that shares a request with an order, or names a refused order as its predecessor, still waits for that order.

**Test.** `full_disk_admits_cancellations_at_their_limit_despite_refused_retries`.
