# A mass cancel was unknown because of an unused shard

Found by a model-run test of FIX. After a pause of 2 s it got a BusinessMessageReject.

**Cause.** The part for a shard without the account was retried, and the key could not read its outcome there.

**Fix.** Nothing is sent to a shard in which a current read finds no feed.

**Test.** `refusals.test.js`.
