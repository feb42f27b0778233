# Health probes that commit no blocks

## Problem

The gateway read every shard's listings once a second. A read must be no older than its call, so an idle group committed several
empty blocks for it, and nodes keep blocks forever. A model-run test found that with 64 shards, one node's history grew by gigabytes a day.

The probe has three jobs: it detects outages, it keeps the listings current, and it proves that a pair is unknown.

## Options

| option | verdict |
| --- | --- |
| Probe once a minute | The growth remains, and an outage notice takes a minute. |
| Count connections and pongs | It reads no listings, and a node can answer pings while its execution is stuck. |
| A read without `min_time`, accepted at two equal answers | Two surviving nodes answer it although their group cannot commit. |
| The same with three answers, of which two are equal | Chosen. Only this one was built. |

A passive read has the `min_time` of the client's latest ordinary read in the shard. That read has already asked for its block, so this costs
nothing, and the probe stalls whenever a real read does. If the answers differ, the group is committing anyway, and the read becomes an ordinary one.

A passive answer can be stale: one lagging and one Byzantine node can agree. It therefore proves nothing. The first probe, the probes during an outage, and
the probe after a token's request for an unknown pair are ordinary reads, and only these count for `unknown_pair`. Any number of such requests cause at most one read per shard and second.

## Result and cost

With 64 shards, a node's history grew by 0 bytes in 30 s. An outage of two nodes is detected as before. A partition among nodes that all answer the gateway
is detected only once some other read waits for that shard: only a commit proves that a group can commit.

The console polled the selected pair's rules and candles with ordinary reads, the candles twice a second. It now subscribes to `markets` and `candles`.
