# Checks before release 0.4.0

Each section is by someone who ran that check, and names the commit that it covers.

## Simulator, model checks and planted bugs

## Records of real processes

## The upgrade from 0.3.0

The check followed the manual and the changelog, and read the source only to diagnose a result. It used real processes on one overloaded machine.

**The venue.** The programs of 0.3.0 created it: four shards in two groups, one shard moved to a dedicated group (3 in one run, 0 in another), pairs listed after genesis, accounts outside shard 0,
archives, backups, unused approvals, and two gateways. Python, REST, WebSocket, FIX and the command line sent about 100 orders per second throughout, and repeated each unanswered one.
The FIX session kept its sequence numbers. After each stage, the check repeated old requests, compared reads with those of 0.3.0, and compared all answers and FIX fills with `qcx export`.

| commit | what ran | result |
| --- | --- | --- |
| `8708a280`, `7b132f9d` | The eight steps. Then two followers, a new operator at new addresses and a new cell, each with a dead or paused operator; restores of 0.3.0's backups; three lost disks; retention and a lost disk. | Each of 80,924 orders before the pruning executed once and kept its answer. All audits passed. |
| `7b132f9d` | Mistakes: one operator early, a rollback, SIGKILL instead of SIGTERM, and the activation before steps 3 to 5. | Each got a clear refusal or did no harm. 5,428 orders, no violation. |
| `1db284f4` (debug build) | The eight steps, with two transfers in transit, and a restore of 0.3.0's backup. | 16,993 orders, no violation. The transfer that was repeated before step 8 completed, and the other then needed the custodians. |
| `a006743a` | The eight steps without a dedicated group, then a new operator, a new cell and three lost disks. | 14,550 orders. The recovery, without `--receipt`, lost one receipt, which had arrived as the nodes were killed. The plan had warned of that. No other difference. |
| `7b132f9d`, `1db284f4` | 0.3.0's examples of the command line, REST, WebSocket and Python, with both releases' answers compared field by field. Its Rust example and its `node.toml` keys ran on one commit each. | One change was missing from the changelog: the JSON of a proposed registration. |
| `7b132f9d`, `9f682ba5` | 0.3.0's own tests of the Python client (8 files) and the gateway (11 files, with QuickFIX). | 18 of 181 and 6 of the gateway's fail, on changes that the changelog lists, added fields, message texts or internal names. |
| `9f682ba5`, `94df6aaf` | The README's demo in a fresh clone, and `cargo install --git` outside a checkout, with both demos. | All work, and `cargo test` starts to build. SIGTERM during the start of `qcx gateway demo` leaves its temporary directory. |

**Faults of the programs**, both fixed:

- A gateway that started on an outdated `topology.toml` adopted the served topology, and then applied its file again. The nodes serve a topology once, so a moved operator stayed unreachable.
  The only sign was an error line in the log, and orders passed, because two nodes suffice. A client now takes only the followers from a file that is older than the served topology.
- `qcx doctor` printed one remedy for a missing retained checkpoint and for other groups' missing batches.

**Faults of the manual**, all corrected:

- Step 3 said that only a key that withdraws needs shard 0. In fact, the registration makes a gateway answer `forbidden` to every account-wide read until the owner adds its key there.
- The rewrite had cut the limit of 96 MiB on a recovery plan's blocks. `join` does not warn of it, so an empty node was refused at `approve`, after others had approved. The named remedy worked.
- "Let one node or follower keep its files" is false once two seats have new keys, as in every upgraded venue that seals. With one voter and a follower holding all history, clients answered `pruned`.
- A follower with two sources needs both for its first checkpoint, and step 8 retires the proof of a transfer in transit.

While a shard's supply is within a transfer's amount of 2¹²⁸, the repetition of that credited transfer is `unknown_outcome`, as in 0.3.0. It changes nothing, and was left.

**Not covered:** S3, TLS at the gateway, systemd and the Debian package, separate machines, heavy load, the `qcx-lab` examples beyond their options, and a venue that began before 0.3.0 or had a disaster recovery under it.

## Review of the last changes

This is a model-run review of the parts of `ecbc5e24..a006743a` that are named below, none of which it wrote. Where no test is named, a verdict rests on reading alone.

### Finds

All five defects were in the [links of sealed requests](chained-sealed-orders.md), and all are fixed. The first refuted a step of their fairness argument. The next three were in older code, which assumed that a committed
request waits only for the horizon, or that a segment's size follows from its entries.

| find | evidence |
| --- | --- |
| An operator could release a waiting order with an old timestamp, ahead of one that all honest replicas had, by logging a forged predecessor. | `link_to_a_forged_request_reserves_no_position` fails without the fix. |
| A waiting request looked like a stalled horizon, which suspends the relay quota. After the first fix, a link that a log added later still did. | A unit test failed on `39fbcfda`. `request_that_waits_for_its_predecessor_does_not_suspend_the_quota` covers both; the second was found by reading. |
| A hedged segment with any number of links was cached before validation, so one operator could exhaust its peers' memory. | A unit test failed on `39fbcfda`. |
| Bursts of waiting requests got another account's orders refused on an idle venue. | `requests_that_wait_for_a_predecessor_get_no_other_account_refused` fails without the fix. The review first dismissed this, because it had computed only a steady load. |
| The successors of a late predecessor reached their shard in the order of their digests. | By reading. |

The fixes of the first and fourth, and the second fix of the second, came from this review. The author of the links read all but that of the fourth, which changes only admission.
The gateway's mass cancel without an ID also lacked a final check of its pairs in a shard with a pruned feed, and now has one.

### Arguments that held

| subject | what was tried |
| --- | --- |
| Links | Cycles and false links; agreement after a checkpoint, a preview and a disaster recovery; a link whose predecessor settles in between; advancing the clocks; frame sizes; a node of 0.3.0 among the voters; one operator's refusal removing a link in the SDK. |
| Funds guards | A skipped request executing later as another version or a copy; client and shard computing different requirements, also with fee tiers; a skip that an overtaken predecessor causes; a delayed debit; a stop that replaces a bracket. |
| Retention | `PruneHistory` from a client without the operator's key; a retention height above the older checkpoint; a false or late audit base; a crash between marker and checkpoint; deleting an index file that the node is merging. |
| Pruned feeds | A definite answer for an event in flight; an end marker without a complete feed; a part after the end marker. |
| Distant operators | Attachments and early replies as a way around the relay quota; refusing an honest leader; trimming an optimistic proposal with a false watermark; one peer raising a round trip or a fetch timeout; false early certificates. |
| `/ready` and repeated backups | A copied marker, a restored or edited file, and a gap that a restart forgets. |

Three limits remain, by reading alone. A replica that asks for an audit base accepts a late one if a faulty peer signs what an honest peer without an earlier state offers.
A file that is damaged while its node runs can predate the next marker, so only the background scrub finds it. False early certificates can delay a peer's certification of a burst until it requests the signatures.

### Changed tests

| test | verdict |
| --- | --- |
| The simulator's excuse for unsupported events | **Weaker.** It excused any timeout of an action from later rules, even after their activation, and also of `buy_with_quote`, which no rules skip. It now ends with the activation's receipt. |
| Its denial timeout and expiries by shard | As strict. A sealed request counts for all shards of its group, which is still no more than the former single maximum. |
| `FairOrder` for linked requests, and the sealed limits in `costs` | They loosen only what links change. |
| The slow-link tests, pinned to unsealed | As strict as before, when nothing was sealed. Two have sealed variants. |
| `defences.rs`, pinned to unsealed | The same. Run once sealed on `4c091307`, 58 of 59 pass; in the other, the adversary cannot recognize a cancellation. |
| `burst_is_verified_in_parallel_and_sustained_load_in_one_batch` | Removed with its mechanism. The request store's tests fix the new batch sizes. |
| Conformance's `check_reads` | It differs only if two versions of an order have one open quantity, where a read proves only the earlier. |
| The lost feed lookup | It requires exactly one lookup instead of several, and still a complete feed. |
| The gateway's orderly stop before pruning, and its wait for paused nodes | Setup only; no assertion changed. |
| The replaced tests of full disks, of a follower after a move, of two funding clients, of a stop's replacement, of a stalled FIX burst and of split chains | Each asserts the correct behavior, in at least as hard a case. |
| A mass cancel that times out; the scenario of an expired parent | The first drops only an unsafe answer. The second keeps its eight seeds, and continues until one reaches its path. |

### The manual

`consensus.md`, `architecture.md`, `admission.md` and `threat-model.md` were compared with the voting rules, the constants and the defaults in the source. The voting rules were right. The pages lacked the refusal `InvalidSeal`, the wait
of a replaced disk for history, attached requests, and that a sealed request counts as one for the slowest shard. They also put the connection limits in the wrong section of `node.toml`. Measured figures were not repeated.

### Not read

The cryptography and the opening of sealed blocks, which [had their own review](review-of-sealing.md); shard moves and added groups, except for retention; stops, fee tiers and price protection, except for `target_without_stop`;
followers' own stage; the Python package; `qcx-lab`; most changed tests of shard moves; and the changes after `a006743a`, except for the larger verification batches and the deletion of small index files.
