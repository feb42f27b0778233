# A client that read 20 kB/s was disconnected

Found by a model-run test of WebSocket and FIX.

**Cause.** The write timeout measures the time between accepted writes. Linux accepts the next write only when a third of the send buffer is free,
and that buffer grows to 4 MB.

**Fix.** `TCP_NOTSENT_LOWAT` limits a socket's unsent data to 64 KiB.

**Cost.** More wake-ups during a large transfer, not measured. The gateway still sees progress only when the client's kernel opens its receive window.

**Test.** `write_progresses_after_the_client_reads_a_part_of_the_backlog` in `listener.rs`.
