# Clients that did not read filled a node's memory (K19)

**Found** by the project's isolation benchmark. In `lookups` at scale 10, a node used 2.2 GiB, and another shard's order waited 411 ms.

**Cause.** A node answered every lookup until its 1 GiB of unsent output was full.

**Fix.** Reads, lookups and a dedicated group's forwarded lookups each have a window of 256 KiB per connection. The frontend acknowledges replies once it has written them.
A lookup behind a full window still times out after 5 s, so it does not keep its part of the queue.

This is the window of `62981b7`. We left out that commit's shares by address, with which `waiting-reads` missed its target, and its handover of frames without a copy, which is speed work.

We ran that case on a machine with a load average of 150, the fix in the optimized test profile. Memory fell. The waits show no clear gain, and all miss the target of 250 ms.

| build | other shard's longest wait, ms | MiB |
| --- | --- | --- |
| 0.2.0 | 640, 820 | 2,165, 2,505 |
| with the windows | 348, 878, 453 | 1,792, 1,588, 1,826 |

A second cause was the kernel. It accepted 3.9 MB from a socket whose client did not read, so the windows opened until the node had computed and encrypted that much for each connection.
Client sockets now set `TCP_NOTSENT_LOWAT` to 128 KiB. In alternate runs at a load average of 130, the other shard's longest wait fell from 583 and 615 ms (release build) to 162 and 102 ms (test profile).

**Cost.** A slow reader reaches the node's limit on unsent output up to 4 MiB earlier. A connection that does not read still holds the window and the replies that were in progress: four of 1 MiB for local lookups, and up to 32 for forwarded ones.

**Tests.** `socket_of_a_client_that_does_not_read_accepts_few_bytes`, `lookups_of_a_client_that_does_not_read_fill_no_buffer`, `lookups_are_answered_only_as_fast_as_their_replies_are_written` and `reads_wait_while_their_connection_has_unwritten_replies`.
