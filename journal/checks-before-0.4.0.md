# Checks before release 0.4.0

Each section is by someone who ran that check, and names the commit that it covers.

## Simulator, model checks and planted bugs

All seeds were new, and **none failed.** a006743a has the last change of the merge. The later commits change admission, the size of verification batches, and lookups of pruned history.

| `qcx-lab simulate` | commit | seeds | count |
| --- | --- | --- | --- |
| plain | a006743a | 400000000..400010000 | 10,000 |
| `--twins` | a006743a | 410000000..410010000 | 10,000 |
| `--move-shard` | 2317bfa9, and fa1eeb3e for the last 2,000 | 420000000..420010000 | 10,000 |
| `--adversary all` | 2317bfa9, and fa1eeb3e from the 101st | 430000000..430000300 | 300 |
| `--adversary all`, before [links](chained-sealed-orders.md) | 8708a280 | 4000000..4000160 | 160 |

The slowest recovery took 1.69 s (seed 420001846). A request waited for its predecessor in 59% of the plain seeds.

**Not reached:** 100,000 plain seeds. The machine was shared, at a load average of 100 to 300. No sweep ran with `--disaster`.

The model checks pass on a006743a. The merge's second search, of a chain, has 316,478 states. Of the ignored tests, the search of three recovery plans passes on 94df6aaf. The deeper safety search had not ended, and the two long simulations were not run.

`tools/planted-bugs.py` caught 60 of 60 bugs on a006743a, and every suite passed without one. Two escaped the test that their entry names:

| bug | why, and what caught it |
| --- | --- |
| `one-attestation-suffices` | `forge_attestations` passed, probably because each replica verifies a relayed forgery itself. A unit test caught it, and so does `deferred_forgeries`, which the entry now names. |
| `mirror-ignores-deadlines` | `mirror_ends` passed, and only seed 17 of the random moves failed. **It lacks a scripted test,** so a change of timing may hide it. |

## Records of real processes

Two scripts outside this repository record a venue of real processes under faults, and check the record. The model that ran them wrote none of the product's code.
The machine had 32 vCPUs and a load average of 90 to 320 from other work, so these runs are evidence about answers, and weak evidence about deadlines. The data was in memory.

### What is checked

The first script runs 4 or 8 nodes, 2 gateways and optionally a follower, with a proxy on every link. Python, the command line, REST, WebSocket, FIX and a FIX drop copy trade in four shards.
A run of 60 to 150 s has about 20 faults: kills, pauses, one-way and two-way partitions, wiped, restored, rolled back and full disks, two lost disks, Byzantine nodes, and the same for
gateways and the follower where they apply. It then restarts all nodes, reads every feed from the disks, replays it in a Python matcher, and audits each node.

| promise | check |
| --- | --- |
| Finality, durability, agreement | Every answer, live feed update and report equals the final history. Every audit passes. |
| At most once | An ID has one event, and each repetition returns it, on any gateway. A debit outside shard 0 has its reservation. |
| No false denial | A refused attempt never executes, nothing executes after its `deadline`, and an `unknown_order` is true at its sequence number. |
| Reads and feeds | Each balance, order list, book, status, page, trade and candle is a state between the call and its answer. No channel has a gap. FIX sessions and the drop copy get every fill. |
| Matching and escrow | The matcher computes every outcome, with stops, brackets, modes, the dynamic band, fee tiers and rebates, which change during the run. Assets are conserved. |
| Call order | A connection's requests execute in order, except for the documented overtakes of cancellations. |
| Funded orders | An account that can pay is never rejected, with two gateways or two SDK clients. Its total is constant, a debit needs a pending order, and a gateway credits each of its moves. |
| Liveness | An answer comes within 2 s of the call, or of the return of the quorum and the gateway. |

The matcher's rules for stops and bands follow the manual and `qcx-reference`, so they are independent of the engine but not of that crate.
The second script repeats disaster recoveries from random mixes of intact, restored and empty disks. It checks receipts, sequence numbers, resubmissions, credits and audits.

The first script detects all 22 mutations of a record. Three of the earlier 16 follow a changed rule, and six are new.

### Results

A call is *late* if it misses the 2 s bound. The number in brackets omits those during which a client or the proxy did not run for at least the excess. Stalls of the nodes were not measured.

| commit | runs | result |
| --- | --- | --- |
| `8708a280`, sealed | Earlier features, seeds 4001 to 4010: 555,460 calls, 182 faults | Find 2. **No seed met the bound:** 16,842 late (316). Twenty SDK repetitions timed out. |
| `8708a280`, sealed | Recoveries with transfers and further faults, seeds 4101 to 4110: 33 recoveries, 36,364 receipts | No violation; find 1. Nine recoveries had three intact disks and lost nothing. Three seeds ended early: at find 1, at a remedy that the script lacked, and at missing batches. |
| `8708a280`, sealed | New features and retention, seed 4201 | 12 funded orders of several clients were wrongly rejected, which was a known issue. No later build had one. |
| `4acf8d4b`, sealed | New features, 7 seeds from 4301: 171,706 calls, 119 faults | No wrong answer; find 3. 137 late (85). One run had a rolling upgrade with an activation, and one had three key rotations and three disaster recoveries. |
| `39fbcfda`, `d1fcb87b` | New features, seeds 4316 to 4321, two unsealed: 206,651 calls, 113 faults | No wrong answer. 706 late (473). Four runs moved two shards, and three of those then pruned. |
| `39fbcfda`, `d1fcb87b`, sealed | Recoveries, seeds 4111 to 4114, three with a move and an archive: 16 recoveries, 25,897 receipts | No violation. |
| `a006743a` | New features, seeds 4322 to 4325, one unsealed: 139,004 calls, 77 faults | No wrong answer. 253 late (45). One seed met the bound. |
| `a006743a`, sealed | Earlier features, seeds 4011 to 4013: 200,238 calls, 55 faults | No wrong answer. 132 late (86). |
| `fa1eeb3e`, the last build | Seeds 4501 to 4508, six with new features, three unsealed. Without seed 4506: 212,018 calls, 93 faults | No wrong answer. 18,913 late (728), and 59 repetitions timed out. Seed 4506, with 32,511 calls and 31 late (8), has find 4 and no wrong answer either. |
| `fa1eeb3e` | Recoveries, seeds 4121 to 4123, one unsealed | Two passed, with 8 recoveries and 7,707 receipts. The third failed in its third round, because three intact disks gave two live logs. The plan shows one disk as empty: the script empties a disk that `join` refuses for a gap, where the manual says to let it catch up. |
| `d1fcb87b` | `qcx-lab chaos --seconds 1800 --rate 5000 --groups 2 --sealed --seed 4401`, on disk | 284 faults, 9,000,008 events, all certified, no violation. **It failed its liveness check** with a wait of 5.7 s. |

That wait followed the first crash of all nodes, which took 4.9 s to be ready, against 0.6 to 2.6 s after the other 28. Three more test venues had just started on the machine.
The run reports only its longest wait, so others may have exceeded 2 s too. It counted 400,412 overtakes beyond 2 ms, which it does not judge by default. It was not repeated on a quiet machine.

The script was still being adapted during the first runs. Seeds 4001 to 4006 had 34 reports of a FIX refusal before an execution. The seven that were read were the script's errors, the other
records were deleted unread, and no run had one after the correction. Seeds 4301 to 4303 were not checked again after the script had learned the new funding debits and `target_without_stop`.
Seed 4313 ended at the refusal to prune a group without shards, which `de7acc76` has since allowed.

### Finds

The first three each have a script that failed, passed without its trigger, and passes on the fixed build. The fourth was seen once, and has no script.

| | effect | cause | fix |
| --- | --- | --- | --- |
| 1 | A recovery's `apply` failed on an empty node, after all had approved and one had applied. | The `approve` of a node that was still copying history replaced the plan's blocks with its own short suffix. | `8c940324` |
| 2 | **A mass cancel reported 1 order, for good, and had cancelled 3.** | An attempt whose parts had expired recorded the count while a repetition's parts were in flight. | `1f8bec8f` |
| 3 | A funded order failed 91 ms into its timeout, without a fault. | The cancelled task of a later call counted as delayed by the funding. | `d1fcb87b` |
| 4 | One gateway answered all requests for books and trades with "still reading the book" for 140 s, until the run ended. Its orders and the other gateway worked. | Unknown. It served books 2 s after a restart on its intact disk. Two nodes then paused for 10 s, and a disaster recovery followed 4 s later. It logged nothing. | **Open** |

### Late calls that the host does not explain

- **Funded orders.** A funding round took 0.3 to 1 s, and the rounds of several clients in one shard follow each other. With a timeout of 3 s the last order can expire. Later calls of that client and shard wait too.
- **A `client:` target without `pair`.** It gets `not_executed` only at the timeout if its search met an outage, or if another gateway has refused the same request.
- **After an outage of the quorum,** a gateway's queue for a shard sometimes resumed only about 2 s later, behind calls that had expired. These runs had a timeout of 3 s, instead of the default 10 s.
- **One account on one gateway stalled for 2 to 6 s** in four records, while the others traded. The cause is unknown. Three of them had an order with a `deadline` a few milliseconds ahead in the first batch, so the guess
  was that its successors wait for it in the shard. Six scripts with such deadlines, cancellations of that order and duplicates on the other gateway all failed to repeat it.

### Adaptations

| changed promise or command | the scripts now |
| --- | --- |
| IDs are unique per shard, and only debits are reserved | check reservations instead of claims and home shards. |
| A FIX refusal covers one attempt | set PossResend, reset the session at a change of gateways, and let a later attempt execute. A refusal that crosses a flagged repetition is not that repetition's answer, so a client can see Expired and then New. |
| `unknown_order` is a certified outcome | count it as an execution, and require that the target had not executed. |
| A mass cancel has start and end markers in each shard | require equal ends, and no part after one. |
| Trades have their own time | use it, and allow an untimed event up to 1 s of lag. |
| `--lost-group` replaces `stopped_disks` | declare a group lost only with fewer than three intact disks, or if a disk was rejoining. Any other group must keep every receipt. |
| `move-shards` replaces `move-shard` | move shards 0 and 1 to an added group. |
| Retention | accept `pruned` without a follower, "unknown" while the only copy is down, and trades that end at `complete_since`. |
| A request for trades waits at most its timeout | accept a short `trades` snapshot within 10 s of a gateway's empty disk. Unlike REST, that snapshot does not say that it is short. |

One message misleads, and is unchanged. A credit that is only in a node's order log is reported at that node's next height, so a refusal said
"group 1 credited a transfer at height 1377, but its debit at height 1404 of group 1 is lost".

### Not covered

Secrecy and fair order, which a client's record cannot show. Lost or torn writes, because a killed process keeps its unsynced ones. Overload, and rates above about 500 calls/s outside the chaos run.
Clients that follow the nodes' topology, because these keep their own behind the proxies. An upgrade from 0.3.0, a gateway's own retention, API keys and grants, `POST /batch`, cancel on disconnect,
the channels of newest state, the public listener, CCXT and the console.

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
