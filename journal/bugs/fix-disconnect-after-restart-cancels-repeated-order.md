# After a restart, cancel on disconnect cancelled an order that was repeated elsewhere

**Found** by reading [the earlier fix](fix-disconnect-cancels-repeated-order.md).

**Cause.** Only the process's memory told its own late events from another gateway's.

**Fix.** There are no late events. An order of the ended connection that would get a number over 1 s after the cutoff is not sent, so the number alone decides.

**Options.** Storing each late event before it is sent would put a commit before each batch.

**Cost.** Such an order gets a BusinessMessageReject, instead of being placed and then cancelled.

**Test.** "an order that was repeated elsewhere stays open", with and without a restart. The test that it replaces expected such a late order.
