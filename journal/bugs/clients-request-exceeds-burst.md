# A request above the burst of a rate limit is never admitted

**Found by** a model-run test of the clients. With a burst of 100, 150 orders that started together all timed out.

**Cause.** They shared one request, whose cost no bucket could ever hold.

**Fix.** A node admits such a request when the bucket is full, and charges its whole cost. Splitting requests in the SDK was
rejected: the client does not know the burst, and an approved list cannot be split.

**Cost.** A sender can exceed a small burst by one request. Its average rate is unchanged.

**Test.** `request_above_the_burst_needs_a_full_bucket_and_pays_its_whole_cost` in `qcx-replica/tests/stages/admission.rs`.
