# A SIGHUP during a node's start ended it

**Found** as a lead of a model-run test. `systemctl reload` right after a start could stop the node.

**Cause.** The node installed its handlers after it had read `node.toml` and started its logger.

**Fix.** It catches SIGHUP before it reads any file. The time from `exec` to the parsed command line remains, because no program can handle a signal before it runs.
A node that ends there has written nothing.

**Test.** `node_survives_a_reload_signal_while_it_reads_its_configuration`.
