//! Each adversary runs in the simulator, which checks every invariant. Times are simulated.

use qcx_adversary::*;
use qcx_client::{OperatorSet, SubmitOptions};
use qcx_consensus::Conflict;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::{OPERATOR_COUNT, PairId, ShardId};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::{Defence, OrderingMessage};
use qcx_simulator::{
    DiskDamage, Fault, LIVENESS_LIMIT, NetworkConditions, SimulationConfig, Violation,
};
use std::time::Duration;

type TestResult<T = ()> = Result<T, Violation>;

/// 2 ms plus the round trip between operators.
const PROTECTED_GAP: Duration = Duration::from_millis(3);
const MAX_LATENCY: Duration = Duration::from_millis(250);

fn create_config() -> SimulationConfig {
    // Some strategies need to read the orders. `sealing.rs` and the random scenarios seal.
    SimulationConfig { is_sealed: false, ..SimulationConfig::new(1) }
}

/// Leaves leader reputation as the only defence against a slow leader.
fn create_long_timeout_config() -> SimulationConfig {
    let mut config = create_config();
    config.replica.ordering.min_view_timeout_ms = 40;
    config
}

fn create_load(milliseconds: usize) -> PairLoad {
    PairLoad { pair_count: milliseconds / 2, pairs_per_second: 500.0, gap: PROTECTED_GAP }
}

fn start_attack(strategy: Strategy, config: SimulationConfig) -> TestResult<Experiment> {
    Experiment::start(strategy, config).inspect(|experiment| experiment.adversary.set_active(true))
}

fn assert_actions(adversary: &Adversary, expected_actions: &[&str]) {
    let counts = adversary.get_action_counts();
    for action in expected_actions {
        assert!(counts.contains_key(action), "no {action} in {counts:?}");
    }
}

fn count_relayed_requests(experiment: &Experiment, node: usize) -> u64 {
    experiment.simulation.get_status(node).unwrap().ordering.relayed_request_count
}

fn check_attack_fails(strategy: Strategy, expected_actions: &[&str]) -> TestResult {
    let mut experiment = Experiment::start(strategy, create_config())?;
    let healthy = experiment.send_pairs(create_load(200))?;
    assert!(experiment.adversary.get_action_counts().is_empty());
    experiment.adversary.set_active(true);
    let attacked = experiment.send_pairs(create_load(600))?;
    assert_eq!((attacked.overtake_count, attacked.honest_exclusion), (0, 0.0), "{attacked:?}");
    assert!(attacked.p99 <= 2 * healthy.p99, "{attacked:?} against {healthy:?}");
    assert!(attacked.max <= MAX_LATENCY, "{attacked:?}");
    // Reads and resubmissions.
    for _ in 0..60 {
        experiment.simulation.start_random_operation();
        experiment.simulation.run_for(Duration::from_millis(1))?;
    }
    experiment.simulation.finish()?;
    assert_actions(&experiment.adversary, expected_actions);
    Ok(())
}

macro_rules! define_attack_tests {
    ($($name:ident: $strategy:ident $actions:expr;)*) => {$(
        #[test]
        fn $name() -> TestResult {
            check_attack_fails(Strategy::$strategy, &$actions)
        }
    )*};
}

mod order_and_latency_hold_under {
    use super::*;

    define_attack_tests! {
        slow_leader: SlowLeader ["delayed proposals"];
        slow_below_threshold: SlowBelowThreshold ["delayed proposals"];
        slow_intermittent: SlowIntermittent ["delayed proposals"];
        stale_cut: StaleCut ["omitted segments"];
        omit_log: OmitLog ["omitted segments", "withheld watermarks"];
        reorder: Reorder ["omitted segments", "false timestamps"];
        race: Race ["racing orders", "false timestamps"];
        censor: Censor ["censored requests"];
        censor_cancels: CensorCancels ["censored requests"];
        equivocate: Equivocate ["conflicting proposals"];
        equivocate_split: EquivocateSplit
            ["conflicting proposals", "conflicting votes", "conflicting segments"];
        fork_tail: ForkTail ["premature timeouts", "forking proposals"];
        withhold_proposal: WithholdProposal ["withheld messages", "withheld receipts"];
        withhold_quorum: WithholdQuorum ["withheld messages", "withheld receipts"];
        withhold_order_votes: WithholdOrderVotes ["withheld messages"];
        frame_leader: FrameLeader ["false complaints", "injected requests", "withheld messages"];
        flood: Flood ["padded segments", "injected requests", "flood messages"];
        inflate_blocks: InflateBlocks ["injected requests"];
        forge_orders: ForgeOrders ["forged orders"];
        forge_attestations: ForgeAttestations ["forged orders", "false attestations"];
        withhold_attestations: WithholdAttestations ["withheld attestations"];
        forge_outcomes: ForgeOutcomes ["forged outcomes", "forged state roots"];
        forge_reads: ForgeReads ["forged reads", "forged lookups"];
        forge_heights: ForgeHeights
            ["forged heartbeats", "forged read heights", "forged header heights", "forged clocks"];
        withhold_receipts: WithholdReceipts ["withheld receipts", "withheld header signatures"];
        conflicting_content: ClientConflictingContent ["order IDs with four contents"];
        one_replica: ClientOneReplica ["requests to one replica", "false complaints"];
        three_replicas: ClientThreeReplicas ["requests to three replicas", "false complaints"];
        bad_signatures: ClientBadSignatures ["batches with an invalid signature"];
        deferred_forgeries: ClientDeferredForgeries ["invalid signatures", "false attestations"];
        deferred_forgeries_to_one: ClientDeferredForgeriesToOne
            ["invalid signatures", "false attestations"];
        waiting_request: ClientWaitingRequest ["waiting requests"];
    }
}

#[test]
fn slow_leader_is_excluded_and_returns_after_it_stops() -> TestResult {
    let mut experiment = Experiment::start(Strategy::SlowLeader, create_long_timeout_config())?;
    let healthy = experiment.send_pairs(create_load(200))?;
    let timeout_count = experiment.simulation.get_status(0).unwrap().ordering.view_timeout_count;
    experiment.adversary.set_active(true);
    let onset = experiment.send_pairs(create_load(400))?;
    assert!(onset.max > 3 * healthy.p99 && onset.max <= MAX_LATENCY, "{onset:?}");
    let status = &experiment.simulation.get_status(0).unwrap().ordering;
    assert_eq!(status.view_timeout_count, timeout_count);
    assert_eq!(status.operators.map(|operator| operator.complaint_count), [0, 0, 0, 3]);

    let excluded = experiment.send_pairs(create_load(600))?;
    assert!(excluded.adversary_exclusion > 0.99 && excluded.p99 <= 2 * healthy.p99, "{excluded:?}");
    experiment.adversary.set_active(false);
    experiment.simulation.run_for(Duration::from_secs(6))?;
    experiment.send_pairs(create_load(200))?;
    assert_eq!(experiment.send_pairs(create_load(400))?.adversary_exclusion, 0.0);
    experiment.simulation.finish().map(drop)
}

/// Shows that the attacks are strong enough to matter.
#[test]
fn attacks_succeed_without_their_defence() -> TestResult {
    let mut config = create_long_timeout_config();
    config.replica.ordering.disabled_defence = Some(Defence::LeaderReputation);
    let slowed = start_attack(Strategy::SlowLeader, config)?.send_pairs(create_load(600))?;
    assert!(slowed.p50 > Duration::from_millis(20), "{slowed:?}");

    let mut config = create_config();
    config.replica.ordering.disabled_defence = Some(Defence::BlockRepair);
    let framed = start_attack(Strategy::WithholdQuorum, config)?.send_pairs(create_load(1000))?;
    assert!(framed.honest_exclusion > 0.0, "{framed:?}");
    Ok(())
}

#[test]
fn leader_that_must_fetch_in_every_view_is_not_excluded() -> TestResult {
    let load = PairLoad { pair_count: 10_000, pairs_per_second: 2000.0, gap: PROTECTED_GAP };
    let measurement =
        start_attack(Strategy::ClientThreeReplicas, create_config())?.send_pairs(load)?;
    assert_eq!(measurement.honest_exclusion, 0.0);
    Ok(())
}

#[test]
fn proposals_do_not_bypass_the_relay_quota() -> TestResult {
    let mut experiment = start_attack(Strategy::InflateBlocks, create_config())?;
    experiment.send_pairs(create_load(3000))?;
    let status = &experiment.simulation.get_status(0).unwrap().ordering;
    let event_count = 128 * status.relayed_request_count;
    // Each of the three honest replicas grants 20,000 events/s and a deficit of 100,000.
    assert!(event_count <= 3 * (60_000 + 100_000), "{event_count} events were relayed in 3 s");
    experiment.simulation.finish().map(drop)
}

#[test]
fn relayed_requests_on_slow_links_cause_no_refusal() -> TestResult {
    check_refusals_after_delay_step(1, Duration::from_millis(100), true)
}

/// The effects of a step depend on which leader meets it, so only some runs show each.
const DELAY_STEP_SEEDS: std::ops::RangeInclusive<u64> = 1..=16;

#[test]
fn relayed_requests_on_very_slow_links_cause_no_refusal() {
    for seed in DELAY_STEP_SEEDS {
        check_refusals_after_delay_step(seed, Duration::from_millis(150), true).unwrap();
    }
}

#[test]
fn large_delay_step_is_not_an_overload() {
    for seed in DELAY_STEP_SEEDS {
        check_refusals_after_delay_step(seed, Duration::from_millis(230), false).unwrap();
    }
}

/// The faulty operator answers a different third of each peer's fetches.
#[test]
fn selective_relaying_on_slow_links_keeps_the_liveness_limit() {
    for seed in DELAY_STEP_SEEDS {
        let mut experiment = start_delay_step(seed, Duration::from_millis(100)).unwrap();
        let mut reply_counts = [0; OPERATOR_COUNT];
        experiment.simulation.set_message_filter(move |sender, recipient, message| {
            let is_reply = sender == 3
                && matches!(message, PeerMessage::Ordering(OrderingMessage::Requests(_)));
            reply_counts[recipient] += usize::from(is_reply);
            !is_reply || reply_counts[recipient] % 3 == recipient
        });
        let latency = experiment.send_pairs(create_load(6000)).unwrap().max;
        assert!(latency <= LIVENESS_LIMIT, "an order took {latency:?} in seed {seed}");
    }
}

fn start_delay_step(seed: u64, delay: Duration) -> TestResult<Experiment> {
    let network = NetworkConditions::with_delay(Duration::from_millis(30));
    let config = SimulationConfig { seed, network, ..create_config() };
    let mut experiment = start_attack(Strategy::InflateBlocks, config)?;
    // The commit latency more than doubles, so batches count as late.
    let network = NetworkConditions::with_delay(delay);
    experiment.simulation.inject_fault(Fault::DegradeNetwork(network), Duration::from_secs(60));
    Ok(experiment)
}

fn check_refusals_after_delay_step(seed: u64, delay: Duration, is_attacked: bool) -> TestResult {
    let mut experiment = start_delay_step(seed, delay)?;
    experiment.adversary.set_active(is_attacked);
    let result = experiment.send_pairs(create_load(6000));
    for node in 0..3 {
        let status = &experiment.simulation.get_status(node).unwrap().frontend;
        assert_eq!(
            status.overloaded_request_count, 0,
            "node {node} refused requests in seed {seed}"
        );
    }
    result.map(drop)
}

#[test]
fn end_of_a_deficit_causes_no_burst() -> TestResult {
    let mut experiment = start_attack(Strategy::InflateBlocks, create_config())?;
    experiment.send_pairs(create_load(1000))?;
    for _ in 0..20 {
        let initial_count = count_relayed_requests(&experiment, 0);
        experiment.send_pairs(create_load(100))?;
        let event_count = 128 * (count_relayed_requests(&experiment, 0) - initial_count);
        // Two status intervals of three quotas, and their burst allowances.
        assert!(event_count <= 15_000, "{event_count} events were relayed at once");
    }
    Ok(())
}

#[test]
fn relay_quota_charges_for_every_signature_of_a_failed_batch() -> TestResult {
    let mut experiment = start_attack(Strategy::FailBatches, create_config())?;
    experiment.send_pairs(create_load(1500))?;
    let request_count = experiment.simulation.get_status(0).unwrap().ordering.relayed_request_count;
    // Each of the three honest replicas grants 20,000 units/s and a deficit of 100,000.
    assert!(17 * request_count <= 3 * (30_000 + 100_000), "{request_count} requests were relayed");
    Ok(())
}

#[test]
fn relay_stops_fetching_a_forging_peers_log() -> TestResult {
    let mut experiment = start_attack(Strategy::Forge, create_config())?;
    let mut request_counts = Vec::new();
    for _ in 0..2 {
        experiment.send_pairs(create_load(500))?;
        request_counts
            .push(experiment.simulation.get_status(0).unwrap().ordering.relayed_request_count);
    }
    assert!(request_counts[1] - request_counts[0] < 50, "{request_counts:?}");
    experiment.simulation.finish().map(drop)
}

#[test]
fn postdated_forgeries_do_not_cancel_the_forgery_deficit() -> TestResult {
    let mut experiment = Experiment::start(Strategy::ForgePostdated, create_config())?;
    // Staggers the heartbeats, at which the replicas log committed forgeries.
    for node in 0..3 {
        let duration = Duration::from_millis(270);
        experiment.simulation.inject_fault(Fault::Pause { node, is_clock_frozen: false }, duration);
        experiment.simulation.run_for(duration)?;
    }
    experiment.adversary.set_active(true);
    experiment.send_pairs(create_load(500))?;
    let initial_count = count_relayed_requests(&experiment, 0);
    experiment.send_pairs(create_load(1500))?;
    assert_eq!(count_relayed_requests(&experiment, 0), initial_count);
    experiment.simulation.finish().map(drop)
}

#[test]
fn restart_does_not_log_quarantined_forgeries() -> TestResult {
    let mut experiment = Experiment::start(Strategy::FrameRelay, create_config())?;
    let simulation = &mut experiment.simulation;
    // Node 0 alone receives the forgeries, and its proposals are lost, so no block holds them.
    simulation.set_message_filter(|sender, recipient, message| match message {
        PeerMessage::Ordering(OrderingMessage::Proposal(_)) => matches!(sender, 1 | 2),
        PeerMessage::Ordering(OrderingMessage::CompactProposal(_)) => matches!(sender, 1 | 2),
        _ => sender != BYZANTINE_OPERATOR.index() || recipient == 0,
    });
    experiment.adversary.set_active(true);
    experiment.send_pairs(create_load(20))?;
    assert!(experiment.simulation.run_until(LIVENESS_LIMIT, |simulation| {
        simulation.get_status(0).unwrap().ordering.relayed_request_count >= 40
    })?);
    experiment.simulation.inject_fault(Fault::Kill(3), Duration::from_secs(60));
    let initial_count = count_relayed_requests(&experiment, 1);
    experiment.simulation.inject_fault(Fault::Kill(0), Duration::from_millis(10));
    experiment.simulation.run_for(Duration::from_secs(1))?;
    assert!(experiment.simulation.get_status(0).unwrap().ordering.is_voting);
    assert_eq!(count_relayed_requests(&experiment, 1), initial_count);
    Ok(())
}

#[test]
fn replica_that_relays_byzantine_requests_draws_no_honest_complaint() -> TestResult {
    let mut experiment = start_attack(Strategy::FrameRelayQuota, create_config())?;
    for _ in 0..20 {
        assert_eq!(experiment.send_pairs(create_load(100))?.honest_exclusion, 0.0);
        let status = &experiment.simulation.get_status(1).unwrap().ordering;
        assert!(status.operators[0].complaint_count <= 1, "{status:?}");
    }
    experiment.simulation.finish().map(drop)
}

/// The forger's votes commit blocks meanwhile, but none of them has a receipt.
#[test]
fn receipts_follow_promptly_when_the_third_honest_replica_returns() -> TestResult {
    let mut config = SimulationConfig { checkpoint_interval: 1_000_000, ..create_config() };
    config.replica.history = Default::default();
    let mut simulation = start_attack(Strategy::Forge, config)?.simulation;
    let (outage, event_count) = (Duration::from_secs(16), 400);
    simulation.inject_fault(Fault::Kill(0), outage);
    let mut submissions = Vec::new();
    for _ in 0..event_count {
        let (action, options) = (Action::CancelAll { pair: PairId(0) }, SubmitOptions::default());
        submissions.push(simulation.submit_action(TRADER_CLIENT, ShardId(0), action, options));
        simulation.run_for(outage / event_count)?;
    }
    simulation.inject_fault(Fault::LosePower(vec![0, 1, 2]), Duration::ZERO);
    let restarted_at = simulation.now();
    for submission in submissions {
        simulation.wait_for_receipt(submission, 30 * LIVENESS_LIMIT)?;
    }
    let elapsed = simulation.now() - restarted_at;
    assert!(elapsed <= LIVENESS_LIMIT, "the last receipt took {elapsed:?}");
    Ok(())
}

#[test]
fn relayed_invalid_signatures_do_not_protect_a_slow_leader() -> TestResult {
    let mut experiment = start_attack(Strategy::FrameRelay, create_config())?;
    assert_eq!(experiment.send_pairs(create_load(1000))?.honest_exclusion, 0.0);
    let measurement = experiment.send_pairs(create_load(600))?;
    assert!(measurement.adversary_exclusion > 0.99, "{measurement:?}");
    assert!(measurement.max <= MAX_LATENCY, "{measurement:?}");
    Ok(())
}

/// To its peers, an honest replica that a client floods looks like `InflateBlocks`.
#[test]
fn relay_quota_does_not_hold_back_a_log_that_the_horizon_needs() -> TestResult {
    let mut experiment = start_attack(Strategy::InflateBlocks, create_config())?;
    experiment.simulation.inject_fault(Fault::Kill(0), Duration::from_secs(60));
    let measurement = experiment.send_pairs(create_load(2000))?;
    assert!(measurement.max <= MAX_LATENCY, "{measurement:?}");
    Ok(())
}

#[test]
fn clock_forged_only_to_clients_does_not_exploit_a_skewed_honest_clock() -> TestResult {
    let mut experiment = start_attack(Strategy::ForgeHeights, create_config())?;
    let simulation = &mut experiment.simulation;
    simulation.set_message_filter(|sender, _, _| sender != BYZANTINE_OPERATOR.index());
    simulation.inject_fault(Fault::AdvanceClock(0, Duration::from_secs(3600)), Duration::ZERO);
    simulation.run_for(Duration::from_secs(3))?;
    simulation.check_liveness()
}

#[test]
fn reordering_wins_most_simultaneous_pairs() -> TestResult {
    let load = PairLoad { pair_count: 1000, pairs_per_second: 5000.0, gap: Duration::ZERO };
    let mut experiment = Experiment::start(Strategy::Reorder, create_config())?;
    assert!((450..550).contains(&experiment.send_pairs(load)?.overtake_count));
    experiment.adversary.set_active(true);
    assert!(experiment.send_pairs(load)?.overtake_count > 650);
    Ok(())
}

/// The operator sees an order 50 µs after it was sent, and the honest nodes after 0.5 to 1.5 ms.
/// Its own client therefore wins if it answers at once, but never once all honest nodes have the order.
#[test]
fn operator_overtakes_a_nearby_trader_only_while_honest_arrivals_overlap() -> TestResult {
    let mut experiment = start_attack(Strategy::Reorder, create_config())?;
    for (client, delay_us) in [(TRADER_CLIENT, 50), (RACING_CLIENT, 0)] {
        let delays = [500, 1000, 1500, delay_us].map(Duration::from_micros);
        experiment.simulation.set_client_delays(client, Some(delays));
    }
    for (gap_us, can_overtake) in [(50, true), (1500, false)] {
        let load = PairLoad { gap: Duration::from_micros(gap_us), ..create_load(200) };
        let overtake_count = experiment.send_pairs(load)?.overtake_count;
        assert_eq!(overtake_count > 0, can_overtake, "{overtake_count} overtakes at {gap_us} µs");
    }
    experiment.simulation.finish().map(drop)
}

#[test]
fn detectable_attacks_exclude_the_operator() -> TestResult {
    for strategy in [Strategy::Equivocate, Strategy::ForkTail, Strategy::Forge, Strategy::Flood] {
        let mut experiment = start_attack(strategy, create_config())?;
        experiment.send_pairs(create_load(500))?;
        assert!(experiment.send_pairs(create_load(50))?.adversary_exclusion > 0.99, "{strategy}");
    }
    Ok(())
}

fn list_conflicts(experiment: &Experiment, node: usize) -> Vec<Conflict> {
    let committee = qcx_protocol::Committee::from_genesis(experiment.simulation.genesis());
    let proofs = &experiment.simulation.get_status(node).unwrap().ordering.evidence;
    for proof in proofs {
        assert_eq!((proof.operator, proof.verify(&committee)), (BYZANTINE_OPERATOR, Ok(())));
    }
    proofs.iter().map(|proof| proof.conflict.clone()).collect()
}

#[test]
fn each_kind_of_equivocation_leaves_evidence_that_survives_a_restart() -> TestResult {
    let mut experiment = start_attack(Strategy::Equivocate, create_config())?;
    experiment.send_pairs(PairLoad {
        pair_count: 200,
        pairs_per_second: 40.0,
        gap: PROTECTED_GAP,
    })?;
    experiment.adversary.set_active(false);
    experiment.simulation.inject_fault(Fault::LosePower(vec![0]), Duration::from_millis(100));
    experiment.simulation.run_for(Duration::from_secs(1))?;
    for node in 0..3 {
        assert_eq!(list_conflicts(&experiment, node).len(), 3);
    }
    Ok(())
}

#[test]
fn proposals_to_different_peers_become_evidence() -> TestResult {
    let mut experiment = start_attack(Strategy::EquivocateSplit, create_config())?;
    experiment.send_pairs(create_load(300))?;
    assert!(matches!(list_conflicts(&experiment, 0)[..], [Conflict::Proposals(_), ..]));
    Ok(())
}

#[test]
fn wiped_replica_recovers_despite_forged_state_transfers() -> TestResult {
    // A long chain and a low transfer rate make a checkpoint the faster way to catch up.
    let mut config = create_config();
    config.replica.history.chain_bytes_per_second = (1 << 20).try_into().unwrap();
    // Every peer then streams a part of the history, also the adversary.
    config.replica.history.min_stream_batch_count = 16;
    let mut experiment = start_attack(Strategy::ForgeSnapshots, config)?;
    experiment.send_pairs(PairLoad {
        pair_count: 4000,
        pairs_per_second: 10_000.0,
        gap: PROTECTED_GAP,
    })?;
    for node in [0, 1, 2, 0, 1, 2] {
        let fault = Fault::DamageDisk(node, DiskDamage::Wipe);
        experiment.simulation.inject_fault(fault, Duration::from_millis(20));
        experiment.send_pairs(create_load(100))?;
        experiment.simulation.wait_for_convergence()?;
    }
    assert!(experiment.simulation.finish()?.get_count("installed checkpoints") > 0);
    assert_actions(
        &experiment.adversary,
        &[
            "forged checkpoint offers",
            "forged checkpoint chunks",
            "forged history batches",
            "forged chains",
        ],
    );
    Ok(())
}

#[test]
fn waiting_request_reserves_no_position() -> TestResult {
    let mut simulation = start_attack(Strategy::Reorder, create_config())?.simulation;
    let action = Action::CancelAll { pair: PairId(0) };
    let [predecessor, waiting] = [action.clone(), action]
        .map(|action| Event::new(simulation.reserve_number(RACING_CLIENT), action));
    let request = simulation.sign_request(RACING_CLIENT, waiting.clone(), Some(predecessor.number));
    for index in 0..OPERATOR_COUNT {
        simulation.send_client_message(
            RACING_CLIENT,
            index,
            &ClientMessage::Submit(request.clone()),
        );
    }
    simulation.run_for(Duration::from_millis(50))?;
    let order = simulation.submit_order(TRADER_CLIENT, OperatorSet::ALL);
    simulation.run_for(Duration::from_micros(300))?;
    let options = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
    let predecessor_call = simulation.submit_event(RACING_CLIENT, ShardId(0), predecessor, options);
    simulation.wait_for_receipt(predecessor_call, LIVENESS_LIMIT)?;

    let resubmission = simulation.submit_event(RACING_CLIENT, ShardId(0), waiting, options);
    let original = simulation.wait_for_receipt(resubmission, LIVENESS_LIMIT)?;
    assert!(original.is_resubmission);
    assert_eq!(
        original.sequence(),
        simulation.wait_for_receipt(order, LIVENESS_LIMIT)?.sequence() + 2
    );
    simulation.finish().map(drop)
}

#[test]
fn every_adversary_passes_a_random_fault_scenario() -> TestResult {
    let StrategySet(strategies) = "all".parse().unwrap();
    (0..).zip(strategies).try_for_each(|(seed, strategy)| run_seed(strategy, seed).map(drop))
}

/// After a stall, one block holds so many injected events that a later header covers its results.
#[test]
fn lagging_shard_executes_each_block_at_that_blocks_time() -> TestResult {
    let cases = [
        (Strategy::DrainRelayQuota, 7400017),
        (Strategy::DrainRelayQuota, 7400025),
        (Strategy::InflateBlocks, 7400028),
    ];
    cases.into_iter().try_for_each(|(strategy, seed)| run_seed(strategy, seed).map(drop))
}
