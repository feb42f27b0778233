# A large update disconnected a steady WebSocket reader

Found by a model-run test of the gateway. A reader of 128 KiB/s lost its connection in the middle of a 24 MB update.

**Cause.** The timeout covered a whole message.

**Fix.** The timeouts of WebSocket and FIX are replaced by one on the socket (`tokio-io-timeout`), which restarts with
each successful write.

**Test.** `write_times_out_only_without_progress` in `listener.rs`.
