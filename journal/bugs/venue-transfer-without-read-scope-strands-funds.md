# A withdraw-only key strands a transfer

**Found by** a model-run test of the venue's funds. It is [the skipped destination check](clients-transfer-skips-destination-check.md).
