//! No adversary reads a sealed order early, or makes honest replicas disagree about one.

use qcx_adversary::*;
use qcx_client::{OperatorSet, SubmitOptions};
use qcx_protocol::coverage::RarePath;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::ClientMessage;
use qcx_protocol::testing::derive_test_key;
use qcx_protocol::{AccountId, OPERATOR_COUNT, PairId, RequestKey, ShardId};
use qcx_simulator::{LIVENESS_LIMIT, SimulationConfig, Statistics, Violation};
use std::time::Duration;

type TestResult<T = ()> = Result<T, Violation>;

const RACE_COUNT: usize = 200;
const NO_WIN: RaceResult = RaceResult { race_count: RACE_COUNT, win_count: 0, early_count: 0 };
const COLLUDING_ACCOUNT: AccountId = AccountId(2);

/// The operator has each order 20 ms before the honest ones, and its own client is next to all four.
fn start_attack(strategy: Strategy, is_sealed: bool) -> TestResult<Experiment> {
    let config = SimulationConfig { is_sealed, ..SimulationConfig::new(1) };
    let mut experiment = Experiment::start(strategy, config)?;
    let trader_delays = [20_000, 20_500, 21_000, 50].map(Duration::from_micros);
    experiment.simulation.set_client_delays(TRADER_CLIENT, Some(trader_delays));
    experiment.simulation.set_client_delays(RACING_CLIENT, Some([Duration::ZERO; 4]));
    experiment.adversary.set_active(true);
    Ok(experiment)
}

fn finish_attack(experiment: Experiment, expected_actions: &[&str]) -> TestResult<Statistics> {
    let counts = experiment.adversary.get_action_counts();
    for action in expected_actions {
        assert!(counts.contains_key(action), "no {action} in {counts:?}");
    }
    experiment.simulation.finish()
}

fn check_races_fail(strategy: Strategy, expected_actions: &[&str]) -> TestResult<Statistics> {
    let mut experiment = start_attack(strategy, true)?;
    assert_eq!(experiment.run_races(RACE_COUNT, 500.0)?, NO_WIN, "{strategy}");
    finish_attack(experiment, expected_actions)
}

/// Each order of the colluding client must be void, unread, and harmless to the honest replicas.
fn check_void_requests(strategy: Strategy, expected_actions: &[&str]) -> TestResult {
    let mut experiment = start_attack(strategy, true)?;
    let load = PairLoad { pair_count: 200, pairs_per_second: 500.0, gap: Duration::ZERO };
    assert_eq!(experiment.send_pairs(load)?.honest_exclusion, 0.0);
    let is_colluding = |read: Decryption| read.account == COLLUDING_ACCOUNT && read.block.is_some();
    assert!(!experiment.decryptions.try_iter().any(is_colluding));
    let order = experiment.simulation.submit_order(COLLUDING_ACCOUNT.0 as usize, OperatorSet::ALL);
    experiment.simulation.wait_for_receipt(order, Duration::from_millis(50))?;
    assert_eq!(finish_attack(experiment, expected_actions)?.get_count("void requests"), 200);
    Ok(())
}

#[test]
fn racer_wins_every_unsealed_race_and_no_sealed_one() -> TestResult {
    let result = start_attack(Strategy::WithholdShares, false)?.run_races(RACE_COUNT, 500.0)?;
    assert_eq!(result, RaceResult { win_count: RACE_COUNT, early_count: RACE_COUNT, ..NO_WIN });
    check_races_fail(Strategy::WithholdShares, &["withheld shares", "false timestamps"]).map(drop)
}

#[test]
fn false_timestamps_open_no_chained_order_before_its_predecessor() -> TestResult {
    let mut experiment = start_attack(Strategy::SplitChains, true)?;
    let delays = [500, 20_000, 40_000, 50].map(Duration::from_micros);
    experiment.simulation.set_client_delays(TRADER_CLIENT, Some(delays));
    let previous_count = RarePath::RequestWaitsForPredecessor.get_count();
    assert_eq!(experiment.run_races(500, 2000.0)?, RaceResult { race_count: 500, ..NO_WIN });
    assert!(RarePath::RequestWaitsForPredecessor.get_count() > previous_count);
    finish_attack(experiment, &["false timestamps"]).map(drop)
}

/// The honest replicas fetch an order from the operator's log long before its predecessor reaches them.
#[test]
fn relayed_order_is_not_opened_before_a_predecessor_that_the_operator_omits() -> TestResult {
    let mut experiment = start_attack(Strategy::OmitPredecessors, true)?;
    let delays = [40_000, 40_500, 41_000, 50].map(Duration::from_micros);
    experiment.simulation.set_client_delays(TRADER_CLIENT, Some(delays));
    assert_eq!(experiment.run_races(RACE_COUNT, 500.0)?, NO_WIN);
    finish_attack(experiment, &["omitted predecessors"]).map(drop)
}

/// A forged predecessor gets one honest timestamp. The operator adds the second once it sees the trader's order.
#[test]
fn link_to_a_forged_request_reserves_no_position() -> TestResult {
    let mut simulation = start_attack(Strategy::Reorder, true)?.simulation;
    let forgery = corrupt_signature(&simulation.seal_order(RACING_CLIENT, 0, None));
    let number = simulation.reserve_number(RACING_CLIENT);
    let event = Event::new(number, Action::CancelAll { pair: PairId(0) });
    let predecessor = Some(RequestKey::from(&forgery));
    let unsealed = simulation.sign_request(RACING_CLIENT, event.clone(), None);
    let linked = simulation.seal_request(&unsealed, 0, None, predecessor);
    let [forgery, linked] = [forgery, linked].map(ClientMessage::Submit);
    simulation.send_client_message(RACING_CLIENT, 0, &forgery);
    (0..OPERATOR_COUNT)
        .for_each(|node| simulation.send_client_message(RACING_CLIENT, node, &linked));
    simulation.run_for(Duration::from_millis(50))?;

    simulation.set_client_delays(TRADER_CLIENT, Some([Duration::ZERO; 4]));
    let sent_at = simulation.get_client_time();
    let order =
        simulation.submit_order(TRADER_CLIENT, BYZANTINE_OPERATOR.peers().into_iter().collect());
    simulation.run_for(Duration::from_micros(100))?;
    simulation.send_client_message(RACING_CLIENT, BYZANTINE_OPERATOR.index(), &forgery);
    let order_sequence = simulation.wait_for_receipt(order, LIVENESS_LIMIT)?.sequence();
    simulation.run_for(Duration::from_millis(300))?;
    let options = SubmitOptions { is_chained: false, ..SubmitOptions::default() };
    let repetition = simulation.submit_event(RACING_CLIENT, ShardId(0), event, options);
    let original = simulation.wait_for_receipt(repetition, LIVENESS_LIMIT)?;
    assert!(original.is_resubmission);
    assert!(
        original.update().header().time < sent_at || original.sequence() > order_sequence,
        "the operator has released its request ahead of the order"
    );
    simulation.finish().map(drop)
}

#[test]
fn false_shares_and_objections_void_nothing() -> TestResult {
    let statistics = check_races_fail(Strategy::FalseShares, &["false shares"])?;
    assert_eq!(statistics.get_count("void requests"), 0);
    Ok(())
}

#[test]
fn copies_that_are_sequenced_first_reveal_nothing() -> TestResult {
    let statistics = check_races_fail(Strategy::CopyCiphertexts, &["copied ciphertexts"])?;
    assert!(statistics.get_count("void requests") > RACE_COUNT as u64, "{statistics:?}");
    Ok(())
}

/// The operator logs four copies of each of 20,000 orders a second.
#[test]
fn flood_of_copies_frames_no_honest_replica_and_costs_the_victim_nothing() -> TestResult {
    let config = SimulationConfig { is_sealed: true, ..SimulationConfig::new(1) };
    let mut experiment = Experiment::start(Strategy::CopyCiphertexts, config)?;
    let load = PairLoad { pair_count: 3000, pairs_per_second: 20_000.0, gap: Duration::ZERO };
    let healthy = experiment.send_pairs(load)?;
    let count_refusals =
        |it: &Experiment| it.simulation.get_client_statistics(TRADER_CLIENT).refusal_count;
    let initial_count = count_refusals(&experiment);
    experiment.adversary.set_active(true);
    let attacked = experiment.send_pairs(load)?;
    assert!(attacked.honest_exclusion == 0.0 && attacked.p99 <= 2 * healthy.p99, "{attacked:?}");
    assert_eq!(count_refusals(&experiment), initial_count);
    finish_attack(experiment, &["copied ciphertexts"]).map(drop)
}

#[test]
fn blocks_that_a_leader_abandons_or_shows_to_some_reveal_nothing() -> TestResult {
    use Strategy::*;
    [ForkTail, EquivocateSplit, WithholdProposal, WithholdQuorum, WithholdOrderVotes]
        .into_iter()
        .try_for_each(|strategy| check_races_fail(strategy, &[]).map(drop))
}

#[test]
fn share_of_a_false_key_opens_nothing() -> TestResult {
    check_void_requests(Strategy::ClientFalseKeys, &["shares of false keys"])
}

#[test]
fn wrong_tag_in_one_honest_log_neither_executes_nor_frames_that_replica() -> TestResult {
    check_void_requests(Strategy::ClientWrongTags, &["requests with wrong tags"])
}

#[test]
fn request_for_another_group_is_never_decrypted() -> TestResult {
    check_void_requests(Strategy::ClientOtherGroup, &["requests for another group"])
}

#[test]
fn request_that_is_delayed_until_its_expiry_is_read_only_if_it_executes() -> TestResult {
    let mut experiment = start_attack(Strategy::DelayUntilExpiry, true)?;
    let simulation = &mut experiment.simulation;
    let mut orders = Vec::new();
    for _ in 0..100 {
        let options = SubmitOptions {
            deadline: Some(simulation.get_client_time() + Duration::from_millis(200)),
            is_chained: false,
            recipients: OperatorSet::from_iter([BYZANTINE_OPERATOR]),
            ..SubmitOptions::default()
        };
        let action = Action::CancelAll { pair: PairId(0) };
        orders.push(simulation.submit_action(TRADER_CLIENT, ShardId(0), action, options));
        simulation.run_for(Duration::from_millis(3))?;
    }
    simulation.run_for(LIVENESS_LIMIT)?;
    let read = experiment.decryptions.try_iter().filter(|read| read.account == VICTIM_ACCOUNT);
    let read_numbers = Vec::from_iter(read.map(|read| read.number));
    for record in orders.iter().map(|&order| simulation.get_record(order)) {
        let has_executed = record.result.as_ref().unwrap().is_ok();
        assert_eq!(read_numbers.contains(&record.event.number), has_executed, "{record:?}");
    }
    let executed = orders
        .iter()
        .filter(|&&order| simulation.get_record(order).result.as_ref().unwrap().is_ok());
    assert!((1..orders.len()).contains(&executed.count()));
    assert!(finish_attack(experiment, &["delayed requests"])?.get_count("void requests") > 0);
    Ok(())
}

/// The client cannot reach one honest operator, so it seals under the true and the false subkey.
#[test]
fn repaired_tag_of_a_false_subkey_reveals_nothing() -> TestResult {
    let mut experiment = start_attack(Strategy::FalseSubkeys, true)?;
    let simulation = &mut experiment.simulation;
    let client = simulation.add_client_with_key(VICTIM_ACCOUNT, derive_test_key("account", 1));
    let delays = [20_000, 20_000, 1_500_000, 50].map(Duration::from_micros);
    simulation.set_client_delays(client, Some(delays));
    let number = simulation.reserve_number(TRADER_CLIENT);
    let event = Event::new(number, Action::CancelAll { pair: PairId(0) });
    let options = SubmitOptions { is_number_new: true, ..SubmitOptions::default() };
    let order = simulation.submit_event(client, ShardId(0), event, options);
    let block = simulation.wait_for_receipt(order, LIVENESS_LIMIT)?.update().header().block;
    let mut decryptions = experiment.decryptions.try_iter();
    let first = decryptions.find(|read| (read.account, read.number) == (VICTIM_ACCOUNT, number));
    assert_eq!(first.unwrap().block.unwrap().digest, block);
    experiment.simulation.set_client_delays(client, None);
    let statistics = finish_attack(experiment, &["false subkeys", "copied ciphertexts"])?;
    assert_eq!(statistics.get_count("void requests"), 2);
    Ok(())
}
