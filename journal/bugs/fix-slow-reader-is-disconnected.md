# A large update disconnected a steady FIX reader

Found by a model-run test of the connectors. After a mass cancel of 60,000 orders, the session ended while the client
was still reading.

**Cause.** The timeout covered all reports of one update.

**Fix.** [The socket's timeout](gateway-large-update-disconnects-reader.md) measures the time without progress.

**Test.** `write_times_out_only_without_progress` in `listener.rs`.
