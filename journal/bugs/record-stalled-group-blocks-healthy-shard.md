# Expiry checks of a stalled group block a gateway's other reads

**Found by** a model-run check of clients' records. Each order that timed out started a read, and other accounts' reads of
healthy shards then timed out too. See [the shared window](clients-stalled-group-blocks-other-reads.md) for the fix and its
test.
