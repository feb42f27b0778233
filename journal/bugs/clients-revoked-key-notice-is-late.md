# A feed stays silent long after its key was revoked

**Found by** a model-run test of the gateway. With 60 accounts, it reported neither the revocation nor a fill for 40 s.

**Cause.** A revoked key gets no update. Only a poll shows the revocation, and the SDK polled one feed every 2 s.

**Fix.** It polls a fifth of its feeds each time, up to `max_polled_feeds`. One read of all feed indexes was rejected, because
each read makes an idle group commit a block.

**Cost.** Up to about 400 lookups per second. The load generator keeps polling one feed. Beyond 1,280 feeds, the delay still
grows, by 2 s for each 256.

**Test.** `revocation_ends_a_feed_within_ten_seconds_among_many_others` in `qcx-client/tests/scripted/feeds.rs`.
`known_issue_revocation_notice_is_late_beyond_the_polled_feeds` shows the rest. Without a limit on polls, a large gateway would flood the nodes; a notice from the node needs a message that released clients cannot decode.
