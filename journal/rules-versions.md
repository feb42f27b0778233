# Changing the execution rules of a running venue

## Problem

Several fixes change execution results. The audit replays history from genesis, so old batches must keep their
old results, and all replicas must switch at the same event.

## Options

| Option | Result |
| --- | --- |
| An activation height in each node's configuration | One typing error makes an honest replica diverge, and the auditor needs the value too. |
| A new genesis file | It changes the cluster ID, so old receipts no longer verify. |
| An event that the administrators approve | Chosen. It is ordered, certified and replayed like any event, and needs no change to consensus. |

The peer protocol version keeps old nodes out, so no replica can receive an activation that it cannot decode.

A shard at version 1 still writes snapshot format 1. Format 2 is format 1 followed by the new state, so there
is one definition of the old fields and no conversion code.

An approval names one shard. A statement for all shards would have been a second kind of approval in the engine.
Instead, a proposal file may hold one proposal per shard, and `qcx approve` signs them all.
