# Safety review

## Scope and method

A reader who wrote none of the code compared it with the invariants and the Jolteon rules:
`qcx-consensus`, `qcx-sequencer`, ordering, the certifier, checkpoints, the write-ahead log, the
transport and the SDK's receipt path. A [second review](#second-review) covered committee changes,
`qcx recover`, admission and funds, and a [third](#third-review) order votes and deferred verification. The gateway, the Python client and the history store were not reviewed.

The review found no fork, no loss of confirmed data, no wrong answer and no reachable panic.

## One liar could stall a group permanently

Tombstones lived in a ring of 128 buckets, on the reasoning that losing one early is harmless
because the engine deduplicates. That missed a second use: a settled key needs no body, and a leader
caches that verdict. The digest of a released request with a false expiry, one ring length later,
was settled until its bucket was cleared, and unknown afterwards.

The liar sends each honest replica its own segment with such a key, withholds the preceding segment
until the bucket is cleared, and goes silent. Every honest leader then proposes a segment whose body
its voters can never obtain. In the simulator, six messages stopped commits.

| option | result |
| --- | --- |
| Repeat the availability checks after a timeout | Rejected by reasoning. The liar still fails honest views, and a real request with a distant expiry can be released twice when nobody holds its body. |
| Delay distant requests until they fit the ring | Rejected by reasoning. They would pin the pool and the write-ahead log. |
| Key the buckets by expiry and never drop one early | Chosen. A property test checks that a settled key stays settled. The cost of the B-tree lookup is not measured. |

Exact tombstones would let a liar grow the replicated state forever, because relay checked no expiry.
A replica now logs no request that expires over 120 s after the second highest peer clock. The first
version of that limit dropped admitted requests between a forward clock step and the next heartbeat,
which failed liveness in 10 of 100,000 seeds. They are now held for up to 1 s.

## Other fixes

Each has a test that failed before the fix.

| finding | fix |
| --- | --- |
| A liar could pad a catch-up reply with old blocks. Each cost three signature checks on the ordering thread, and made the liar look like the fastest source. | Padded or unconnected replies are ignored, at most 4,096 blocks are read, and a source is rated by the blocks delivered. |
| After a stall, a request released just before its `after` predecessor was skipped at once, because the batch's time was past its deadline. | Waiting ends only at the end of a batch. |
| The retry of an unchained event held back the account's chained events. | Only a retry within the chain does. |
| A silent client connection was replaced after 6 to 8 s. | 1 to 1.5 s while a submission is pending. Doing the same for reads broke reads over slow links. |
| A new client sent nothing with two reachable nodes. | Two clocks that agree within 500 ms suffice. |
| 2,000 refused accounts caused 19,042 retries in 5 s, and 200 refused requests of one account caused 1,400 in 3 s. | A retry budget, and merged retries: under 400 and under 10, against scripted replicas. [admission-control.md](admission-control.md) has runs on real processes. |
| A frame decoded to up to 32 times its size. | Decoding stops at an estimated 256 MiB for a peer and 64 MiB for a client, besides byte strings. |
| A node could repeat a valid leaf or batch, and the client decoded every copy. | Repeated leaves are skipped, and a lookup reply is read only up to its honest size. |

Added with tests: cancellations that overtake refused orders, an idle timeout, a connection limit per
address and an alert for archive failures.

The two ordering fixes, on debug builds with `qcx-lab chaos --faults split --rate 500` for 60 s:

| fixes | seed, `--max-fault-ms` | overtakes beyond 2 ms | longest wait with a quorum |
| --- | --- | --- | --- |
| engine only, on a busier machine | 5, 6000 | 49, up to 3.6 s | 344 ms |
| engine and SDK | 5, 6000 | 0 | 162 ms |
| engine and SDK | 5, 10000 | 0 | 492 ms |
| engine and SDK | 6, 10000 | 0 | 300 ms |

Peer links needed no change: 1 s of silence ends one, an attempt lasts 500 ms and backoff stops at
200 ms, whatever the length of the partition.

## Fault tests that their authors changed

| test | check | verdict |
| --- | --- | --- |
| `flood.rs`, mean of five phases | A planted leak of 32 bytes per vote, 1.15 MB per phase, fails it. | As strict for continuing growth. It tolerates a single step of 5 MB instead of 1 MB. |
| Two lost disks | A planted rejoin after two answers fails it. | Sound. Its earlier version was never committed, so no comparison is possible. |
| The simulator's final read | Read only. | Sound: a read need not reflect a receipt issued after it started. |
| Chaos keeps two complete histories | Read only. | Milder than before: it redirected the fault. Replaced, see below. |
| The archive procedure checks heights instead of `is_resubmission` | Read only. | As strict for at-most-once, because a second execution has a later height. It hid a real SDK bug, so it now checks both, with all resubmissions in flight together. |

## Libraries

| library | assumption, checked against its source |
| --- | --- |
| commonware Ed25519 | Single and batch verification both follow ZIP-215. Any 32 or 64 bytes decode. An empty batch is rejected, and qcx never passes one. |
| rustls | A custom verifier must check the handshake signature itself. Both do, and the key is read only after the handshake. |
| blake3 | `hash_many` is an internal API. The version is pinned, and a test compares it with the public one. |
| lz4_flex | It forbids unsafe code, and qcx limits the declared size before it decompresses. |
| the two Ed25519 verifiers | Both document ZIP-215, including non-canonical points. The vectors test only the one that the processor selects. Batch coefficients come from a node's seed or a hash of the items. |
| rustls, second reading | Nodes disable resumption and tickets. The SDK checks the node's key before it uses a frame. The library renews traffic keys and bounds key updates and empty records itself. The gateway resumes sessions, which carry no identity. |
| fjall | A batch with `SyncData` is durable and recovers atomically, and a failed sync poisons the database. Reads use no snapshot and can see part of a batch; the store's overlay covers those keys. |
| object_store | With `with_fsync`, a local upload is synced before its rename. An empty upload completes. A missing object is `NotFound`, so an unmounted archive becomes a gap. That this is permanent was a wrong guess: a test shows that the next start finds the files. |

A later reader found four wrong assumptions in the gateway. Each has a test that failed first.

| finding | fix |
| --- | --- |
| `fixer` panics on a time that does not exist, such as February 30. One such ExpireTime stopped the gateway for all clients. | Framing refuses it. |
| `fixer` never verifies CheckSum, so it accepted an order with a corrupted quantity. | Framing verifies it. |
| Without a data dictionary, `fixer` accepts an order with two quantities. | A repeated tag is rejected. |
| fjall truncates its journal at the first entry that does not decode, and reports nothing. Client order IDs were lost, so repeated requests could execute again. | The gateway refuses to start if its log does not continue from the store. |

Variants of every file that users write (gateway, node, topology, genesis and operator TOML; keys, tokens, receipts,
proposals and the three CSV files) were read alike or refused with their cause.

## Second review

Another reader checked epochs in votes and timeouts, `qcx recover`, admission, and the engine's fees,
withdrawals and transfers. Reading found no fork, no reachable panic and no violation of conservation
with one faulty operator. Each fix has a test.

| finding | fix |
| --- | --- |
| `/ready` ignored backfill, so a chaos run that erased four disks in turn destroyed old receipts. | `/ready` and `qcx cluster status` require a complete history. Stage reports are up to 100 ms old, so a `missing_batch_count` of 0 counts only once history has reached the height at which the replica began to answer. `is_serving` keeps the old meaning, for the alert and the benchmark's recovery time. |
| A lookup's leaf completed other events in flight with a false `is_resubmission`. | They wait for their own record. Setting the flag for every fetched leaf was rejected: it would report a conflict for an event that had just executed. |
| Forged approvals each got a new token bucket, and counted as backlog until they were verified. So a few connections without an account could make a frontend shed the orders of the same poll. | They count only against other approved requests. |

Chaos erases the drawn operator's disk again, after it has waited for `/ready` on the others. Waiting
before every fault was rejected: no crash or partition would occur during a backfill, and a fixed
60 s cannot bound a backfill that grows with the run.

## Third review

A third reader covered the changes since `33209ef`: order votes, deferred verification, compact proposals,
prepared releases, spare files, kernel timestamps, transfer proofs, retired keys and the relay quota. With one
faulty operator, neither reading nor [the sweeps](long-runs.md) found a fork, a divergence
or an effect of an invalid signature. The sweeps found [one liveness bug](simulator-findings.md), number 11.
Each bug in the product below has a test that failed before its fix. Times are simulated.

| finding | fix |
| --- | --- |
| Attestations outlived a committee change. One from a replaced liar and one from a later liar made an honest replica execute a forged request. | A new epoch discards them. |
| An order vote still counted after its sender had lost its disk. By reasoning, after `qcx recover` one survivor could then commit a block that the other three had abandoned. The test shows the counting, not that fork. | A peer's new nonce removes its order vote, before the answer that lets it recover. |
| An honest replica relays invalid signatures, and the complaint about them displaced the one about a slow leader. Under `frame-relay` the honest relay was excluded for 15% of the requests, and p99 was 44 ms. | That complaint has the lowest priority and does not double: 0% and 12 ms. |
| The quota charged for invalid signatures, not for finding them. With one in 16 invalid, the ordering thread verified all 16 singly. `fail-batches` had 43,520 requests relayed in 1.5 s. | Each single verification is charged: 9,488. |
| A liar could evict its segments from a voter's cache between the voter's partial fetch and the reply. The leader answers only one fetch, so the voter could not expand an honest proposal. | The voter keeps the segments that it reported as held. |
| No test caught `no-clock-sampling` any more: its seed had stopped reproducing it. | A scripted test. All 27 planted bugs are caught. |
| `tools/planted-bugs.py` exited at once, because the code of `no-tombstones` had changed. | The pattern is current. |

Not logging a request that is known to be invalid would end the framing altogether. It was rejected by reasoning:
the request would never execute, so the replica that deferred it would get no verdict and keep deferring.

A wrong guess: a liar that spends its whole quota at one honest replica should put that replica in debt at the
other two, and stall the horizon by withholding its own watermark. `drain-relay-quota` tries it. In 5,000 pairs
no honest operator was excluded, p99 was 12 ms against 7.6 ms, and the maximum was 50 ms.

### Changed tests and checks

| change | verdict |
| --- | --- |
| `Authenticity` checks executed events instead of released requests | Weaker. A valid signature by any key covered a forged copy of the same event, and skipped records were unchecked. The replay now knows only validly signed requests and requires one for every executed or skipped record. |
| `CommitRule` accepts order votes | As strict: the same quorum of honest senders. Three planted bugs test the rule and its preconditions. |
| `FairOrder` exempts entries that had expired | Sound: the sequencer ignores exactly those entries. |
| The sequencer model's promptness | Weaker only while the liar has lowered its watermark, where a release could be unfair. The bound equals the third largest current watermark, so it has no slack. |
| A possibly unauthorized submission may exceed 20 s | Weaker, and necessary: no denial is final before its requests expire. The extension ends 2 s after that, and the check still caught bug 11. |
| An event counts as sent only with three connections | Sound: it narrows only the overtake count, and fair order promises nothing for a request that an honest replica did not receive. Latency still counts from the schedule. |
| The generator skips the cancellation of an order that the SDK refused | As strict: the row counts as refused. Under overload it offers the nodes fewer cancellations. |
| `restarted_log_continues_…` drops order votes | As strict. It needs certified, uncommitted blocks, and asserts that none commits. |
| 120 seeds instead of 60 | Stricter for the invariants, weaker for coverage: the first 60 install no checkpoint. 5,000 seeds install 209. Accepted, because `wiped_replica_recovers_despite_forged_state_transfers` requires one. |
| The audit expects `WrongHeader` for a forged request | As strict: a quorum that executes a forgery still fails the audit. |
| Storage tests ignore spare files | The checkpoint test is as strict. The index test no longer bounded other files, and now does. |
| Four overload tests set the shedding range explicitly | As strict: the same range and assertions as before. They do not cover the higher defaults. |
| The safety model has order votes for one view | Sound per view. Views 1 and 3 are only in the long test, and pass. Its five-view search was stopped unfinished, 19 minutes into that test. |
| `Action::ConditionalReplace` in the reference matcher | Sound: it compares before it changes anything, shares no code with the engine, and the differential test generates it. The simulator does not. |
| Chaos waits for `/ready` before it erases a disk | Sound: the drawn fault is kept, and a backfill without progress fails the run. |
| The finality check also records headers sent to peers and history | Stricter: each of those must match a committed block too. |
| The sampled disk check skips disks above 4 MiB | Weaker for long runs, which keep only the comparison with the log's acknowledgements. Accepted, because `no-fsync` is still caught. |

## Final check

A fourth reader repeated [the long runs](long-runs.md) and read the third one's changes to checks.

| change | verdict |
| --- | --- |
| `Authenticity` in the replay | Stricter than its predecessor: it removes no condition. An event whose only valid signature is by an unauthorized key fails as `Authorization`. It is weaker than the first version, which allowed no invalid request in a block: a forged copy of an event is not detected if an authorized copy was released in that batch or earlier. |
| The index test's file bound | Stricter than its predecessor, but it allows 98 files where the first version allowed 49. The bound on runs is unchanged, and the other 49 are exactly the 48 spare slots and one temporary file. |

- `procedure resubmit-from-archive` failed in 0, 6 and 8 of 10 runs at 2,000, 20,000 and 50,000 events/s. The harness took
  the height to archive from `/status`, which is up to 100 ms old, and the warm-up lasts 50 ms at 20,000 events/s. It now waits
  for a newer status, with the same assertion. In alternating runs of a failing seed, 6 of 12 failed before and 0 of 12 after.
- The gateway checker's first version reported repeated requests as changed. It did not expect `duplicate` inside a rejection, or
  the null `credit_receipt_id` that `openapi.json` specifies for a repeated transfer. It now requires both, and the same record passes.

## The weakened checks, judged again

| check | now |
| --- | --- |
| `Authenticity` | Restored. An event may have no more records than validly signed copies, so an executed forged copy is found even beside an authorized one. |
| The 4 MiB limit | Removed. The check copies only the write-ahead log, whose size is bounded. |
| The index file count | Restored: fewer than 50 files besides the spares, and the index is complete after the spares are deleted. |
| 120 seeds | 24 of the 26 paths are required in the first 60 again. Random scenarios rarely install a checkpoint or backfill, so 20 more with a wiped disk must. 17 of them did. |
| The 20 s exemption | As strict for every call of the original workload, which had no key that could be unauthorized. For the others, a denial before the last expiry could be wrong. |
| The sequencer's promptness | Equal to the original unless the liar raises and then lowers its watermark, and then equal to that of a silent operator. The original rule cannot return: planted, it fails `timestamps_below_the_horizon_wait_for_three_logs_after_the_clocks_step_back`. |

## Fifth review

A reader who wrote none of it read the changes since `a3de85b`: request parts, certified verdicts, parallel replay, the
horizon's wait, relay quarantine, probes and slow start. None forks a group or executes a forgery. Three defects
each got a failing test first.

| defect | fix |
| --- | --- |
| One relayed forgery in a segment that never commits stayed pooled until its expiry, up to 120 s, and no later record of the write-ahead log was freed. In the test, the file doubled between 5 s and 15 s. | It is dropped after 2 s of consensus time unless a block names it, and the availability checks are rewound. Logging it instead would let the forger frame this replica. |
| Execution ran one block per poll, so it fell behind without bound while reads made polls less frequent than blocks. | A block that has waited 20 ms runs when the next one arrives. |
| A snapshot could hold a waiting request without events, which panics on restore. It needs a signed checkpoint. | Decoding refuses it. |

A wrong guess: two entries of one pipeline in the SDK's flush queue would break its `after` chain. No flush leaves such an entry behind.

| change | verdict |
| --- | --- |
| `Equivocation` forgets order votes after two lost disks | Weaker, and necessary: nobody can show the replica a QC that no survivor holds. Every quorum includes a survivor, so those order votes committed nothing. Only `restart_without_peer` applies it; `Agreement` and `Finality` are unchanged. |
| Seeds continue up to 600 until a checkpoint is installed and a batch backfilled | As strict for the invariants: seeds 0 to 119 still run, and a further seed can only fail. Weaker as a measure of how often random runs reach those paths, which the 20 scenarios with a wiped disk offset. |
| `Authenticity`, the 4 MiB limit, the index files, `requests_digest` with verdicts, `frame-relay` | Stricter. The checker verifies signatures itself and reads no verdict. |
| Two simulated lanes | Stricter: bulk and consensus messages can now overtake each other. |
| Chaos fails above 2 s, at the default checkpoint interval | Stricter for liveness. A run without `--checkpoint-interval 50000` has fewer checkpoints than before. The CI test keeps its interval and its former checks, and skips the new one. |
| The load skips a probe while the SDK's queue is full | Weaker only where the run used to end without any check. Skipped probes are not counted. |
| `request_parts.rs` replaces `shared_signature.rs` | As strict: every changed byte and every truncation must fail. |
| History tests use distinct call IDs; a FIX test has a valid checksum | As strict. The old inputs are now a repeated call and an invalid message. |
| The regular expression in `funds.test.js` | As strict: it still changes only the last client. |
| Replay compares the state root instead of the whole header | Weaker: a replay that differs only in state outside that root is found later, by the peers' headers. Its checkpoint cannot spread, because a download needs two signers, and the simulator compares every checkpoint byte for byte. |
| The fair-order property test | It never reached the horizon's wait, because its times were nanoseconds. It now does, and 50,000 cases pass. The sequencer's model check still does not. |
| `rest.test.js` adds a kill without a quorum (judged by another reader) | As strict for the product: every assertion and earlier kill remains. The added kill satisfies the coverage assertion, which therefore no longer shows that a kill under load interrupted an order. |

## Sixth review

A reader who wrote none of it read the changes since `e741066`: the checkpoint schedule and download, the shorter view timeout, the
relay's forwarding limit, parallel restore, paced logins, idle polling, and the gateway's recovery against fjall 3.1.14's journal reader.
It found no fork, wrong answer or reachable panic. Three defects each got a failing test first.

| defect | fix |
| --- | --- |
| A request beyond the forwarding limit waited for the liar's log to commit, and counted as backlog until its expiry, up to 120 s. In the test, 53 of 450 stayed. By reasoning, a liar could add 10,000 events/s at each honest replica until all refused their clients. | It is no backlog, and is dropped after 2 s like a forgery. Logging it after a timeout would restore the framing. |
| A replica that writes a checkpoint for longer than their spacing took the newest snapshot next. Two whose writes began at different times never offered the same height, so an empty disk could download nothing. The 3 s spacing lowered that threshold to about 100 MB of state. | A queued snapshot is replaced only by one that starts an equal or longer power-of-two period of time. Unpaced writes would delay the log's fsyncs. |
| Blocks that leave the consensus time constant got no checkpoint. By reasoning, a liar's segments alone commit such blocks in an idle group, and lengthen its replay. | 8,000 blocks replace the 3 s. |

A wrong guess: the 5 ms floor of the view timeout would recover more slowly than 40 ms from a sudden slowdown. The first order
after an idle period took, in simulated milliseconds with one seed:

| floor | one-way delay of 30 ms | 60 ms | 100 ms | 150 ms | every fsync 150 ms |
| --- | --- | --- | --- | --- | --- |
| 40 ms | 339 | 1,511 | 2,558 | 4,549 | 302 |
| 5 ms | 271 | 1,686 | 1,209 | 4,424 | 302 |

The next 13 orders took under 1.7 s each, and no operator was excluded at the end.

| change | verdict |
| --- | --- |
| The overtake count exempts events that the SDK sent after their first flush | Weaker: it used the time of the last retry, so it also exempted a request that was sent on time and then lost or censored. It now uses the first send. That is sound, because fair order starts at a replica. |
| The timed phase starts later after a preload | As strict for every check. Latency figures no longer include the first moments after saturation. |
| Two slow-leader tests set the former 40 ms floor | As strict: the same conditions and assertions. A new test covers the default. |
| `qcx-lab overtakes` adds a round trip to its default gap of 2 ms | Weaker by that round trip, and equal to the gap of the benchmark's check. `--gap-us 2000` gives the former one. |
| The busiest thread excludes idle polling | Sound: it is not a check, and the total includes it. |

History lag as backlog now has a test of its thresholds only.

## Open

- A sudden large rise of the network delay can make the first order miss the 2 s bound, as the table above shows.
- Accounts that flood one replica alone, or enough that send invalid signatures, can have an honest operator skipped as leader while no other is dead or slow.
- Each account can have 128 invalid signatures deferred, and up to 1,024 under load or with accomplices, once for each frontend. Only [one such account](relayed-forgeries.md#a-client-that-floods-invalid-signatures) was measured.
- After a retry, the SDK cannot tell its own first attempt from an earlier submission, because an
  executed record does not name its request.
- A peer's largest frame is still decoded, and freed on the receiving stage's thread.
- A rejected `fok` or `too_many_fills` order reads the resting orders that it crosses, and can be repeated.
- A cancellation that was sent before the refusal arrived still waits for its predecessor.
- A client with 32 connections can fill the results cache, which has 384 MiB for the whole node.
