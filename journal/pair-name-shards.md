# A pair's name selects the shard that decides it

## Problem

Two shards could list one name: with release 0.3.0, three simultaneous `qcx submit` commands had several winners in 15 of 20 races on a loaded local cluster.
Clients searched all shards for 1 s and refused a name that they found twice. If one shard was slow, the name resolved to the other, so a repeated order could execute in both.
If both answered, the refusal blocked cancellations. The search existed three times, in the Rust SDK, Python and the gateway, and the copies differed in letter case.

## Options

| option | why not |
| --- | --- |
| Only the shard `hash(name)` may list the name | Simplest, and no pair depends on another shard. But escrow and assets are per shard, so administrators need `--shard`. Existing listings would need a file at every client. |
| The lowest shard that lists the name wins | It needs no new state, but every name waits for all lower shards, and a later listing takes a name away. It remains only for old listings. |
| `qcx submit` reserves the name, and clients trust any listing that they find | No pair depends on another shard, but a program that skips the reservation makes the name ambiguous again. |
| The listing shard verifies a proof of the reservation | Exact and independent. Approvals are signed before the proof exists, so it needs two new actions and a second kind of cross-shard proof. Not built. |
| **The shard `hash(name)` lists the pair or reserves the name for another** | Chosen. The same race had several winners in 0 of 20. |

## Design

The name shard's decision is permanent, and clients follow only it. A listing that bypasses it is harmless, because no name reaches it. So nothing has to stop a second listing, and there is no timeout and no "ambiguous" answer.
"Unknown pair" is proven by one shard.

The reservation is the same `ListPair` event, sent to the name shard. That case was an `invalid_listing` before rules version 5, so it needs no new action, and one round of approvals covers both events.

`MarketDirectory::get_assigned_shard` is the whole rule, as a pure function of the answers so far. Python keeps only the queue that holds an account's calls in order while a listing is read.

The reserved names were first a field of `ShardMarkets`. Every released client would have failed to decode that, so they are in the answer to a new query.

## Cost and limits

- A pair outside its name shard needs that shard at a client's first use. Before, a client went on after 1 s, which was the bug. A pair that is listed without `--shard` needs no other shard.
- In a venue that began before rules version 5, a name without a reservation belongs to the lowest shard that lists it, and needs the answers of the shards before it. `qcx admin reserve-name` ends that.
  Until then, a program that submits a second approved listing itself, in a shard that precedes the first, takes the name. `qcx submit` refuses to.

**Tests.** `crates/qcx/tests/cli/pair_names.rs`, `name_resolves_to_one_shard_in_any_order_of_answers`, `name_shard_assigns_a_name_to_one_shard_for_good`, and `test_pair_names.py`.
