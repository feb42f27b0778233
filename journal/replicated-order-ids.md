Partly superseded by [order-ids-per-shard.md](order-ids-per-shard.md), which removes claims and the home shard.

# Client order IDs in the replicated history

## Problem

An outside check deleted a gateway's data directory and repeated a 500 USD withdrawal. It got two valid receipts,
because only the gateway's disk linked a client order ID to an event number. That link also cost an fsync before each
send, and a damaged store could not be discarded.

## Options

None of the rejected options was built. The reasons below come from analysis.

| option | result |
| --- | --- |
| Hash the ID into the event number | Rejected. Random numbers defeat the range compression and the floor of the shard's number set. |
| The shard keeps every ID | Rejected. At 250,000 events/s, 16 bytes each are 346 GB a day. |
| A gateway fences its predecessor with an epoch | Rejected. Two live gateways would fence each other in turn. |
| The shard keeps recent IDs, and the sender states what it has read | Chosen. It needs no failover protocol. |

The sender states a count of tags instead of a feed index, because the engine assigns feed indexes only at the end of a
batch. A tag is forgotten once it is 2 s old and a sender has read it. A single gateway is therefore not refused for its
pipeline depth, and memory follows the last 2 s of each account's traffic.

The engine removes the tag and writes it as a separate record. Withdrawal receipts and transfer proofs stay unchanged, and
an untagged event costs only tests of its variant. The price is that a tag and its outcome can be in two updates. The
first draft counted a tag as read at its own record, before its ID was bound, which would have let a repetition pass both checks.

## One ID in two shards

Equal requests always have the same shard, so only a client's error puts one ID in two. Excluding that needs an agreement
between shards on every order, which would add a round and let one shard stall another. A gateway instead refuses the
conflicts that it knows, and reads all reachable shards before its first request. If both execute, each keeps its outcome.

A cheaper fix was looked for again, without success. The two shards share no state and may be in different groups, so one of the two
requests must wait for a decision made elsewhere, and a gateway cannot tell in advance which orders race. Claiming the ID in a home shard
first doubles every order's latency. Claiming it in parallel finds the conflict after a fill is final. A lease for one gateway per account
adds no latency, but ends the use of two gateways at once, and makes each failover wait for the lease and for every shard.

## A mass cancel of all pairs

Its parts had no tags, so a repeated ClOrdID cancelled the orders placed since. Tags derived from the ID and the pair were the first
idea, but they are not enough: a repeat would still execute in a pair listed since, or in a shard that the account has joined since. A last
event therefore binds the ID itself once all parts have an outcome, and a part is admitted only while that ID is unbound. Binding it
first would have delayed the cancellations by a round; this way only the report waits. The fsync of the FIX sequence numbers before
each such request is gone. A transfer is the only other request that spans shards, and its credit was already exactly-once.

## Refusals

A gateway's own refusal, such as a rate limit or an unknown target, is false if another gateway has just executed the
request. Every refusal therefore waits for a fresh read of the feed, and concurrent refusals share one read.

## The store

The write-ahead log and the repair of fjall's journal are gone. FIX sequence numbers force an early commit of the
ordinary batch. The journal limit fell from 512 to 64 MiB, which is fjall's minimum. Ingesting each batch as a table would avoid the
journal, but ten small tables a second would keep compaction busy even at low traffic.

A store of release 0.1.0 supplies only its IDs and FIX sessions, and the feed supplies the rest. Its IDs are then published as
tags on rejected no-op events, so they survive a later disk loss too.
