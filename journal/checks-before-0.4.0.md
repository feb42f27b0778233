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
