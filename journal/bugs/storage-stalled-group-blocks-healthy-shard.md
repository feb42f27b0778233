# Pending orders of a stalled group use up a client's limit

**Found by** a model-run test of the nodes. With 262,144 orders pending in one group, a cancellation in another failed at
once. See [the shared limits](clients-stalled-group-blocks-other-reads.md) for the fix and its test.
