# Orders for a delisted pair stalled an account's feed

**Found** by a model-run test of the gateway. A bot sent 100 orders/s to a delisted pair. Within 8 s, all of the account's orders through the gateway timed out.

**Cause.** The gateway read the listings again for each update with such a rejection, so the feed advanced by one update per read. Rejections for an unknown pair or asset had the same effect.

**Fix.** A read covers every record up to its sequence number, so one read clears any backlog.

**Cost.** None. **Test.** `one_read_of_the_listings_covers_all_earlier_records`.
