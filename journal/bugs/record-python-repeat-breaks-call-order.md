# A cancellation passes its order when a repeat lies between them

**Found by** a model-run check of clients' records, while two nodes were paused. Cause, fix and test are those of
[the same bug under a rate limit](clients-resubmission-breaks-call-order.md).
