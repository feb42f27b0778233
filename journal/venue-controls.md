# Venue controls

Halting 400 pairs took 1,600 commands and 33 s, and onboarding 1,000 accounts took 9,000 commands. No key could be
replaced, no deposit corrected and no pair closed. [The manual](../docs/controls.md) has the result.
Only the chosen option of each section was built.

## One round of approvals

A signature over a Merkle root of events would cost one signature per approver, but needs a new approval format in the
request, the frontend, the engine and the SDK. The real cost was the number of commands, not of signatures. So a proposal
file is an array, and `qcx approve` signs each element: 3,000 events take 0.2 s and 3 MB. Neither form is atomic across shards.

## Old approvals

Event numbers stop a used approval, but not an unused resumption that is submitted after a later halt. Naming the expected
state, as `set_rules` does, cannot tell two halts apart, and a counter cannot be signed in advance. So a control carries its
proposal time, and a shard keeps the latest per setting. Applying that rule to halts too would silently void a reserve halt
at every resumption, so restrictions are exempt. The stored time is at most consensus time; otherwise one wrong clock would lock the setting.

## Replacing an authority

Four places assumed the genesis keys:

- The engine verifies the approvals of 32 requests in one batch before it executes them. A verdict now names the authority's version.
- Admission exempts approved requests from the anonymous limit. It now follows each shard's keys.
- The SDK counted genesis keys to decide that an event could never execute. It now answers "unknown" while any approval is usable,
  unless the shard has denied the whole set.
- Authorization precedes deduplication, so an executed deposit would have been "unauthorized" when resubmitted, which invites a second deposit.
  A current approver now gets the original outcome.

## Tick size

| option | why not |
| --- | --- |
| Change the unit in place | Orders in flight and clients with the genesis file would be off by the ratio, and old fills would change their meaning. |
| Require multiples of the listed tick | It keeps the book, but cannot make a tick finer, which a falling price needs. |
| **List the name under a new ID** | It cancels the book, and clients must read a listing before its first use. |

The first version of that read made `qcx order` exit as "unavailable" in a partition without sending the order, which the partition test caught.
An event now waits at most 2 s for its listing. An outdated one is safe, because its ID is rejected.

## Bots

A switch per API key would not separate programs behind one gateway key. Named switches need a table per account. A resting order had one spare
byte in its cache line, so a bot is a number from 1 to 255. Only orders with a bot enter the index by bot, without which a switch of 0 ms could scan an
account's million orders in every event.

## Cost per ordinary event

An order gains a few branches on memory that it already reads. `engine_benchmark`, with both versions running side by side, shows no
difference beyond noise. These are median times of a block of 250 events:

| seed | host | Zipf, before | after | uniform, before | after |
| --- | --- | --- | --- | --- | --- |
| 1 | idle | 0.55 ms | 0.52 ms | 0.61 ms | 0.52 ms |
| 2 | saturated | 1.0 ms | 0.99 ms | 1.2 ms | 0.86 ms |
| 3 | saturated | 1.1 ms | 0.87 ms | 0.89 ms | 1.0 ms |
| 4 | saturated | 0.77 ms | 1.1 ms | 1.0 ms | 1.1 ms |

Memory rose from 278 to 281 bytes per resting order. The simulator passed 600 further seeds with 80 control operations each.

## Proposals during an outage

A proposal's time is the consensus time that the proposer reads, and `qcx approve` refuses one in the future. If no shard answers, a full halt or a freeze counts as proposed when it executes,
and a registration or a cancel-only halt takes the proposer's clock. Any key can sign such a proposal, and `qcx submit` counts only the current approvers.

A registration counts as a change of the owner key. From rules version 4, one without a time, as from `qcx load`, supersedes every `set-owner-key` that lacks the condition `existing_account`.
The command adds that condition if any shard answers that it has the account, and otherwise needs an answer from every shard.
It also registers the new key in the shards that lack the account, so that an unused registration cannot restore the old one. `qcx submit` sends those events last, starting with shard 0, and not at all if the replacement is superseded elsewhere.

## Timing

These are wall-clock times of whole commands on a local cluster with 400 pairs in 64 shards: the optimized dev build, on an otherwise idle
32-vCPU Zen 5 guest. An onboarded account has one registration and two deposits.

| command | runs | 1 group | 64 groups |
| --- | --- | --- | --- |
| `submit` of a halt or resumption, during `qcx load` at 50,000 events/s | 6 | 28 to 36 ms | 88 to 139 ms |
| second `approve` of 1,000 accounts | 3 | 0.15 to 0.21 s | 0.15 to 0.21 s |
| `submit` of 1,000 accounts | 3 | 0.29 to 0.41 s | 0.38 to 0.48 s |
| `submit` of 10,000 accounts | 1 | 3.3 s | not measured |
