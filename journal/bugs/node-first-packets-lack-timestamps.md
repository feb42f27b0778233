# The first client's first packets had no kernel timestamps

**Found** by CI, where `message_that_arrives_during_a_stall_keeps_its_arrival_time` failed. Alone, it failed in 14 of 60 runs, and in 0 of 40 while another socket kept timestamps enabled.

**Cause.** The node set `SO_TIMESTAMPNS` on each connection after its handshake. Linux starts to timestamp packets from a work queue when the machine's first socket asks for it, and stops when the last one closes.
So on a node without clients, a new client's first requests could lack a timestamp. If the frontend then stalled, they got the later time of their read.

**Failed attempt.** A wait of 1 s in the test passed 20 of 20 runs, but left the node as it was. It is removed.

**Fix.** The node sets the option on its client listener, before it opens its replicas. Accepted sockets inherit it, and the listener keeps timestamps enabled between clients.
Linux does not report when the work queue has run, so the node relies on its own start taking longer.

**Cost.** The kernel also timestamps packets while the node has no client.

**Tests.** `kernel_timestamps_are_enabled_without_a_connection`, and `records_that_are_read_late_have_an_age_and_arrive_intact` for the inheritance.
