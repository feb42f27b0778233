# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code
of its time and keeps [the names of its time](names-and-types.md). [The manual](../README.md) describes today's product.

A superseded entry says in its first line what replaced it.

## Bugs

[`bugs/`](bugs) has one file for each bug that was found or fixed from 0.3.0 on. A name starts with the bug's area or number.

- [What the fixes cost](cost-of-the-fixes.md)
- [Cost and checks of the first fixes after 0.4.0](cost-of-the-first-fixes-after-0.4.0.md)
- [Cost of the sealed default and the salts](cost-of-sealed-default-and-salts.md)
- [Verified backups](verified-backups.md)
- [The gateway's request queues](gateway-request-queues.md)
- [The changes that CI refused](refused-changes.md), with [their open failures](open-liveness-failures.md) and [first refund design](transfer-refunds.md)

## Ordering and consensus

- [What a vote vouches for, and what the sequencer remembers](arrival-logs.md)
- [The intake watermark across frontend threads](intake-watermark.md)
- [Fairness by the clients' send times](fairness-by-send-times.md)
- [The merge during a backlog](merge-during-a-backlog.md)
- [Limits in bytes](limits-in-bytes.md)
- [A time limit on the backlog](time-limit-of-a-backlog.md)
- [Executing the oldest blocks first](oldest-blocks-first.md)
- [The node's cost outside ordering, verification and execution](frontend-cache-misses.md)
- [The expired backlog of a stall](expired-backlog.md)
- [The commit path](commit-path.md)
- [Latency between distant operators](wide-area-latency.md)
- [The ordering stage's CPU time](ordering-cost.md)
- [Where a receipt waits when CPU is short](ordering-under-load.md)
- [Leader reputation](leader-reputation.md)
- [What the adversaries broke](byzantine-defences.md) (partly superseded)
- [Verifying signatures during consensus](deferred-verification.md)
- [Two verifications per request, also in a burst](two-verifications-per-request.md)
- [Forgeries in a peer's log](relayed-forgeries.md)
- [The ordering stage's components](ordering-components.md)
- [Which ordering mechanisms stay](ordering-mechanisms.md)
- [Requests that outlive a stall](request-expiry.md)
- [Following a suspend and a step of the wall clock](wall-clock.md)
- [Blocks and messages that no request needs](light-load-latency.md)
- [Longer rounds under a high request rate](round-length.md)
- [Larger verification batches, and cached keys](verification-batches.md)
- [Requests in shared buffers, and tables with cursors](request-buffers.md)
- [Requests that only some replicas hold, on a slow network](attached-requests.md)
- [Reading the clients around each seal](reads-around-the-seal.md)
- [Ordering's wake-ups, eight groups and a round trip of 2 ms](ordering-wake-ups.md)

## Sealed orders

- [Attacks on the sealing design](sealing-attacks.md)
- [Sealing in the replica](sealing-in-the-replica.md)
- [Sealing in the SDK](sealing-in-clients.md)
- [Chained sealed orders](chained-sealed-orders.md)
- [What sealing costs](sealing-cost.md)
- [Review of sealing in the replica](review-of-sealing.md)
- [Sealing off the commit path](sealing-off-the-commit-path.md)

## Execution and matching

- [The size of a batch's results](result-sizes.md)
- [Owner replacements that differ between shards](owner-replacements.md)
- [The engine's memory layout](engine-memory-layout.md)
- [The deduplication window](engine-deduplication.md) (partly superseded)
- [Zones of event numbers](event-number-zones.md)
- [Changing the execution rules of a running venue](rules-versions.md)
- [Executing one group on several threads](parallel-execution.md) (superseded)
- [The cost of execution and the stalls around checkpoints](execution-cost.md) (partly superseded)
- [Execution as a pipeline per shard](execution-pipeline.md)
- [Memory stalls in execution](execution-memory-stalls.md) (partly superseded)
- [Collecting header signatures](header-certification.md)
- [One matching rule for execution and for its checks](one-matching-rule.md)
- [A trade's time is when it matched](match-time.md)
- [Snapshots have their own types](snapshot-records.md)
- [A request format that only execution decodes](request-format.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A hot shard on two threads, and a cheaper engine](hot-shard.md)
- [One balance: accounts enter shards by proof, and orders fund themselves](one-balance.md)
- [Price protection](price-protection.md)
- [Stops and brackets](stops.md)
- [Fee tiers and maker rebates](fee-tiers.md)
- [A depth index instead of scan limits](depth-index.md)
- [What a price shock costs execution](price-shocks.md)

## Admission and isolation

- [Shedding the same requests on four replicas](admission-control.md) (partly superseded)
- [Work metering and isolation](work-metering.md) (partly superseded)
- [One request for several shards](request-parts.md)
- [The cost of a request from the socket to ordering](request-intake.md)
- [Review of message costs](message-cost-review.md), and [the worst case of each message](message-costs.md)
- [The isolation cases](isolation-cases.md)
- [One overload controller that admits bursts](overload-controller.md)
- [Flow control for replies, and shares by address](reply-flow-control.md)

## Nodes, groups and scaling

- [One consensus instance for a group of shards](consensus-groups.md) (partly superseded)
- [Many groups in one node](cheap-groups.md)
- [Moving one shard out of its group](shard-move.md)
- [Connections and threads of a node](node-connections.md) (partly superseded)
- [Pinning threads](thread-placement.md) (superseded)
- [Removing pinning, idle polling and the heap reserve](unpinned-threads.md)
- [The heap reserve returns](page-faults.md)
- [Running on separate machines](separate-machines.md)
- Scaling of the releases [0.1.0](scaling-of-0.1.0.md) and [0.2.0](scaling-of-0.2.0.md)
- [One state per replica decides readiness, and what a node admits](replica-states.md)
- [Moving sets of shards with one plan](added-groups.md)
- [One consensus instance per shard](fixed-cost-of-a-block.md)
- [A million accounts](many-accounts.md)

## Storage and recovery

- [Write-ahead log: a ring of self-describing pages](write-ahead-log.md)
- [History: LZ4 records and a separate merge index](history-index.md) (partly superseded)
- [Checkpoint transfer and the archive](checkpoints-and-archive.md)
- [Exports, and audits from a checkpoint](reports.md)
- [Removing files beside the write-ahead log](file-removal.md) (partly superseded)
- [Restarting within the liveness bound](restart-time.md)
- [When to repeat a fetch](fetch-retransmission.md)
- [Feeds after an outage](feed-catch-up.md)
- [Recovering from outages within the 2 s bound](recovery-after-outages.md)
- [Restarting a venue from backups](disaster-recovery.md) (partly superseded)
- [A source group's anchor freezes the shards whose moves it has lost](lost-moves.md)
- [Confirming debits from a shard's state](custody-from-state.md)
- [History: records that a lookup reads in parts](history-lookups.md)
- [The cost of history, lookups and checkpoint writes](history-cost.md)
- [Each operator votes for the anchor from its own disk](anchor-votes.md)
- [A crash during the first start after a recovery](first-start-after-recovery.md)
- [Salvaging the only disk, and backups that must not end silently](salvage.md)
- [What earlier releases stored: open it, or refuse it with a remedy](old-stored-data.md)
- [Staggered checkpoints](staggered-checkpoints.md)
- [A replaced disk votes from a checkpoint](voting-from-a-checkpoint.md)
- [Index partitions bound the reads of an old lookup](index-partitions.md)
- [Diagnosis from one node, and a package that never restarts](diagnosis-and-packaging.md)
- [Followers](followers.md)
- [Retention](retention.md)
- [The cost of a long history](cost-of-a-long-history.md)
- [The latency that checkpoints add](checkpoint-latency.md)

## Committee changes

- [Committee changes](committee-changes.md)
- [Retired keys, approvals and the fill limit](retired-keys.md)
- [State that outlived a key, and messages that outlived their sender](retired-key-state.md)

## Clients

- [When the client retries, and what it may conclude](client-retries.md)
- [CPU time per event in the client](client-event-cost.md)
- [The load generator's share of the machine](load-generator-cost.md)
- [The cost of a request's signature](signature-cost.md)
- [Venue controls](venue-controls.md)
- [Command line: retries, approvals and local processes](command-line.md)
- [A Python client that shares no code with the SDK](python-client.md) (superseded)
- [The Python package binds the Rust client](python-binding.md)
- [Where each fact of the traders' manual belongs](traders-manual.md)
- [Workload reader](workload-reader.md)
- [Compact results](compact-results.md)
- [Salts in the result tree](leaf-salts.md)
- [Thousands of clients](many-clients.md)
- [Shard 0 registers accounts, and a deposit names its owner](account-registry.md)
- [A pair's name selects the shard that decides it](pair-name-shards.md)
- [Signing a burst on several threads](parallel-signing.md)
- [When a denial is final](denied-requests.md)
- [Resubmissions of events in flight](resubmissions.md)
- [A client's thread under a burst](sending-bursts.md)

## Gateway

- [Fences for all refusals](fences-for-all-refusals.md)
- [String client order IDs that survive a kill](gateway-order-ids.md) (superseded)
- [Recovering the gateway's store](gateway-store-recovery.md) (superseded)
- [Client order IDs in the replicated history](replicated-order-ids.md) (partly superseded)
- [The FIX engine](gateway-fix-engine.md) (superseded)
- [The FIX session layer](gateway-fix-session.md)
- [The gateway's latency](gateway-latency.md) (partly superseded)
- [Sharing the gateway among clients and accounts](gateway-quotas.md)
- [One ID for each trade](trade-ids.md)
- [Trades and candles after a gateway restart](market-history.md)
- [History, public data and 10,000 accounts in the gateway](gateway-broker-scale.md)
- [Order confirmation and receipt details in the console](console-order-confirmation.md)
- [Client order IDs per account and shard](order-ids-per-shard.md)
- [A gateway that lacks pruned updates](pruned-feeds.md)
- [A cancellation of 1,000,000 orders](large-cancellations.md)
- [A FIX refusal covers one attempt](fix-refusals.md)
- [A history page ends at a time that all shards have passed](history-cut.md)
- [Totals have 256 bits](wide-amounts.md)
- [The console resolves an unknown request by its deadline](console-deadlines.md)
- [Streams and fences](streams-and-fences.md)
- [Market data for many subscribers](market-data-fan-out.md)
- [Health probes that commit no blocks](passive-health-probes.md)

## Measurements

- [Baseline](baseline.md)
- [Performance of 0.1.0](performance-of-0.1.0.md) (partly superseded), and [of 0.2.0 and 0.3.0](performance-of-0.2.0.md)
- [The benchmark harness and its checker](benchmark-harness.md) (partly superseded)
- [Market traffic and isolation cases](market-traffic.md)
- [The latency at peak](peak-latency.md) (partly superseded)
- [Operations other than bulk trading](other-operations.md)
- [What the removal of the wrong answers cost](cost-of-the-redesigns.md)
- [A latency budget in every report](latency-budget.md)
- [Where the time goes after the first structural changes](remaining-latency.md)
- [The load generator's share of the machine](load-generator-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time goes in the worst traffic](time-budget-of-the-worst-traffic.md)
- [What limits a cell](what-limits-a-cell.md)

## Tests and reviews

- [Simulator design](simulator-design.md)
- [Bugs that the simulator found](simulator-findings.md)
- [Fresh seeds and planted bugs before 0.2.0](checks-before-0.2.0.md)
- [Checks before release 0.4.0](checks-before-0.4.0.md)
- [Checks of the sealed default, the salts and the settled debits](checks-of-the-sealed-default.md)
- [One suite for all interfaces](conformance-suite.md)
- [Safety review](safety-review.md)
- [Long runs, and the commits behind published figures](long-runs.md)
- [Names, and the types of views and heights](names-and-types.md)
- [A safety review of consensus, the shared log and the execution pipeline](safety-review-of-version-2.md)
- [A review of the controls and reports](review-of-controls-and-reports.md)
- [A safety review of recovery, lookups, the SDK and public access](review-of-lookups-and-public-access.md)
- [Tests that survive a redesign](tests-that-survive-a-redesign.md)
- [A review of recovery, the request format and the replaced tests](review-of-recovery-and-formats.md)
- [Record checks after the redesigns](record-checks-after-the-redesigns.md)
- [Review of the speed and funding changes](review-of-the-speed-and-funding-changes.md)
- [Reports, gateway data and controls in the conformance suite](go-live-conformance.md)
- [A review of refunds, fences, view timeouts and the depth index](review-of-refunds-and-fences.md)
- [Slow recoveries, a deadlock and three checks](slow-recoveries.md)
- [A review of the merge, the memory limit and rules version 6](review-of-the-merge-and-version-6.md)
- [A review of the speed changes and lost moves](review-of-the-speed-changes.md)
- [Simulator sweeps after the speed changes](checks-of-the-speed-changes.md)
