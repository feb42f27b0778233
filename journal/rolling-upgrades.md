# Rolling upgrades

[The request format](request-format.md) lets nodes of two releases work together. Two things were still missing. `qcx admin activate-rules` executed with an operator down or not upgraded,
and an activation cannot be reverted: one such operator uses up the tolerated fault, and two stop the venue. And no test had ever run two releases in one committee.

## Who checks the versions

| option | result |
| --- | --- |
| The shard counts versions that the operators report through consensus | It would bind every client. It needs a new signed event, replicated state that follows key rotations, and a way to withdraw a report for a rollback. It also gives a lost operator a veto. Not built. |
| `qcx` reads each node's `/status` | The status port is restricted to each operator's monitoring, and does not authenticate the node. |
| **`qcx` reads the versions in each client connection's handshake** (chosen) | TLS proves the operator, and the administrators can reach these ports already. |

The check runs where a proposal is submitted, not where it is written, because approvals take days and may precede the last upgrade. It covers the dedicated groups too: a shard may move there next.
If one shard is blocked, no shard gets the event. A repetition of an executed activation still returns its outcome.

This guards against a mistake, not against the administrators. The SDK can send an activation without it, and an operator can roll back between the check and the event. That node then
exits before it signs, and continues once it is upgraded.

**The check would have broken revocations.** The documented way to revoke an administrators' proposal was an `activate-rules` with the same ID, which the shard rejects. It must work while a node is down,
and no read gives a shard's active version, so `qcx` cannot tell it from a real activation. During an upgrade it would even have been one. `--rules-version 1` is rejected under all rules, and so needs no check.

## The procedure

`qcx-lab procedure rolling-upgrade` upgrades operators 0, 1 and 2, rolls 1 back, and upgrades 3 and 1. With two nodes of each release, every certificate needs both. After each step the new action must be skipped,
and until the last one the activation must be refused and name exactly the earlier nodes. All attempts of the action use one number, so its execution at the end shows that none had used it.

The lab is a build of the earlier release, so its load shows that clients trade across the activation. The price is that its reference matcher lacks the new action. The matcher now accepts the activation of a later version and
goes on with its own rules, and the action executes after the load, where the procedure checks its outcome and all four audits replay it.

The two builds differ only in the rules version and the action. A release that changes a stored format or the peer protocol needs its own run against its predecessor.

## The second build

`cargo build -p qcx --features next-rules` overwrites `target/debug/qcx`, and its package selection gives the dependencies other features. So does `cargo build --workspace`, which lacks the features of the
dev-dependencies: it began by compiling tokio again. A target directory of its own would compile every dependency. `.ci/checks/upgrade` therefore shares Cargo's build directory, names one small test target, and sends only the
executable elsewhere. No dependency is compiled, and the hash of `target/debug/qcx` stayed the same. The check took 3 minutes at a load average of 150 to 190 on 32 cores, of which the tests took 30 s.

## Waits

Debug builds, 1,000 events/s, 40 accounts and 4 clients. The 32-core machine had a load average of 110 to 190 from other work. The table has every run, in ms; none refused an order or gave a wrong answer. The target is 250 ms.

| procedure | data | seed | p50 | p99 | longest wait |
| --- | --- | --- | --- | --- | --- |
| rolling-upgrade | disk | 1 | 281 | 1,148 | **1,345** |
| rolling-restart | disk | 1 | 26 | 58 | 86 |
| rolling-upgrade | disk | 2 | 34 | 91 | 115 |
| rolling-restart | disk | 2 | 43 | 124 | 162 |
| rolling-upgrade | disk | 3 | 30 | 87 | 129 |
| rolling-restart | disk | 3 | 27 | 102 | 132 |
| rolling-upgrade | disk | 1 | 44 | 140 | 195 |
| rolling-upgrade | disk | 4 | 34 | 98 | 163 |
| rolling-upgrade | disk | 5 | 27 | 68 | 106 |
| rolling-upgrade | tmpfs | 1 | 19 | 95 | 155 |
| rolling-upgrade | tmpfs | 4 | 20 | 83 | 123 |
| rolling-upgrade | tmpfs | 5 | 15 | 61 | 86 |
| rolling-upgrade, a checkpoint per 1,000 events | tmpfs | 6 | 15 | 64 | 120 |

An upgrade waits about as long as a restart. The first run missed the target. Its median was high too, and its seed gave 195 and 155 ms later, so we attribute it to the machine, without proof.
Release builds on an idle machine have not been measured. CI asserts no wait.
