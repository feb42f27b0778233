# A repeated replace denied an open order

Found by a model-run test of FIX. After the retention period, the repeat of an executed replace got an OrderCancelReject with OrdStatus Rejected.

**Cause.** The answer described the replace's target, which was pruned.

**Fix.** The answer is a BusinessMessageReject, as for the status of a pruned order.

**Cost.** None.

**Test.** "a repeated FIX replace whose outcome is pruned does not deny its order" in `retention.test.js`.
