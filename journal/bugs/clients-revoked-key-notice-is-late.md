# A feed stays silent long after its key was revoked

**Found by** a model-run test of the gateway. With 60 accounts, it reported neither the revocation nor a fill for 40 s.

**Cause.** A revoked key gets no update. Only a poll shows the revocation, and the SDK polled one feed every 2 s.

**Fix.** It polls a fifth of its feeds in each interval. The first fix stopped at 256 polls, so the delay still grew beyond 1,280 feeds. Now 256 run at a time, and each one that ends starts the next,
so other lookups queue behind no more than before. One read of all feed indexes was rejected, because each read makes an idle group commit a block.

**Cost.** About 0.3 lookups per second for each feed. The polls fall behind if a client's 128 concurrent lookups cannot sustain that: by calculation, beyond 40,000 feeds at a round trip of 10 ms.

**Tests.** `revocation_ends_a_feed_within_ten_seconds_among_many_others` and `revocation_ends_a_feed_within_ten_seconds_beyond_the_concurrent_polls`.
