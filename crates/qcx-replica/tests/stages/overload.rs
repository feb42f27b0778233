//! Load shedding, against a model of ordering: a queue that drains at a fixed capacity.

use crate::fixture::*;
use crate::frontend_harness::*;
use crate::sealed_intake;
use qcx_protocol::SignedRequest;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::Action;
use qcx_protocol::message::RefusalCause::{self, Overloaded};
use qcx_protocol::request::Request;
use qcx_protocol::sealing::testing::{FALSE_SUBKEY, open_with_subkeys};
use qcx_replica::ConnectionId;
use qcx_replica::execution::GroupState;
use qcx_replica::frontend::{FrontendConfig, FrontendNotice};
use qcx_replica::verification::VerifiedBlock;
use std::time::Duration;

const CAPACITY_PER_MILLISECOND: u64 = 1_000;

/// An account's open-loop traffic of one kind of action.
struct Flow {
    account: u64,
    action: Action,
    events_per_second: u64,
    events_per_request: u64,
    offered_count: u64,
    admitted_count: u64,
}

impl Flow {
    fn new(account: u64, action: Action, events_per_second: u64) -> Self {
        let events_per_request = (events_per_second / 50).clamp(1, 250);
        Self {
            account,
            action,
            events_per_second,
            events_per_request,
            offered_count: 0,
            admitted_count: 0,
        }
    }
}

struct LoadModel {
    harness: FrontendHarness,
    backlog: u64,
    max_backlog: u64,
    /// Sent every millisecond, so that the frontend knows the throughput.
    batch_notice: Option<FrontendNotice>,
}

impl LoadModel {
    fn new() -> Self {
        Self {
            harness: FrontendHarness::new(FrontendConfig::default()),
            backlog: 0,
            max_backlog: 0,
            batch_notice: None,
        }
    }

    /// Replaces the counts in `flows` with those of this run.
    fn run_flows(&mut self, flows: &mut [Flow], duration_ms: u64) {
        for flow in flows.iter_mut() {
            self.harness.change_account_key(flow.account, true);
            (flow.offered_count, flow.admitted_count) = (0, 0);
        }
        let connection = self.harness.log_in_accounts(flows.iter().map(|flow| flow.account));
        for elapsed_ms in 1..=duration_ms {
            self.harness.now = self.harness.now + Duration::from_millis(1);
            self.backlog = self.backlog.saturating_sub(CAPACITY_PER_MILLISECOND);
            self.harness.set_backlog(0, self.backlog);
            if let Some(notice) = self.batch_notice.clone() {
                self.harness.send_notice(0, notice);
            }
            for flow in flows.iter_mut() {
                let event_count = flow.events_per_request;
                while flow.offered_count + event_count
                    <= flow.events_per_second * elapsed_ms / 1_000
                {
                    flow.offered_count += event_count;
                    let actions = vec![flow.action.clone(); event_count as usize];
                    let request = self.harness.sign_actions(0, flow.account, actions);
                    if self.harness.submit_requests(connection, &[request]) == [Ok(())] {
                        flow.admitted_count += event_count;
                        self.backlog += event_count;
                    }
                }
            }
            self.max_backlog = self.max_backlog.max(self.backlog);
        }
    }
}

#[test]
fn bursts_and_a_preload_are_admitted_completely() {
    let mut model = LoadModel::new();
    let phases =
        [(5, 2_000_000, 10), (5, 500_000, 1_000), (5, 1_000_000, 500), (1, 1_000_000, 2_000)];
    for (account_count, total_rate, duration_ms) in phases {
        let create_flow = |account| Flow::new(account, create_place(), total_rate / account_count);
        let mut flows: Vec<_> = (0..account_count).map(create_flow).collect();
        model.run_flows(&mut flows, duration_ms);
        let admitted_count: u64 = flows.iter().map(|flow| flow.admitted_count).sum();
        assert_eq!(admitted_count, total_rate * duration_ms / 1_000);
    }
}

#[test]
fn twice_capacity_is_shared_fairly_with_a_bounded_backlog() {
    let mut flows: Vec<_> =
        ([450_000, 450_000, 400_000, 300_000, 300_000, 90_000, 1_000, 10].into_iter().zip(0..))
            .map(|(rate, account)| Flow::new(account, create_place(), rate))
            .chain([Flow::new(0, create_cancel(), 9_000)])
            .collect();
    let mut model = LoadModel::new();
    model.run_flows(&mut flows, 1_000);
    model.run_flows(&mut flows, 1_000);
    let admitted: Vec<_> = flows.iter().map(|flow| flow.admitted_count).collect();
    println!("admitted per second: {admitted:?}; largest backlog: {}", model.max_backlog);
    let (heavy, light) = flows.split_at(5);
    // The light flows take 100,000 events/s, which leaves 180,000 for each heavy flow.
    assert!(heavy.iter().all(|flow| (150_000..210_000).contains(&flow.admitted_count)));
    assert!(light.iter().all(|flow| flow.admitted_count == flow.offered_count));
    assert!(admitted.iter().sum::<u64>() >= 950 * CAPACITY_PER_MILLISECOND);
    assert!(model.max_backlog < FrontendConfig::default().max_backlog_events);
}

#[test]
fn flood_of_cancellations_does_not_starve_orders() {
    let mut flows: Vec<_> =
        (1..5).map(|account| Flow::new(account, create_cancel(), 450_000)).collect();
    flows.push(Flow::new(0, create_place(), 5_000));
    LoadModel::new().run_flows(&mut flows, 1_000);
    assert!(flows[0].admitted_count < flows[0].offered_count);
    assert_eq!(flows[4].admitted_count, 5_000);
}

fn create_model_with_throughput() -> LoadModel {
    let mut model = LoadModel::new();
    let venue = &model.harness.venue;
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let mut batch = execute_block(venue, &mut state, &create_block(1, Vec::new()));
    (batch.event_count, batch.header.time) =
        (CAPACITY_PER_MILLISECOND, qcx_protocol::Timestamp::MAX);
    let context = venue.create_replica_context(0);
    let signature =
        OperatorSignature { operator: context.operator, signature: context.sign(&batch.header) };
    model.batch_notice = Some(FrontendNotice::Batch(batch.into(), signature));
    model
}

#[test]
fn flood_of_cancellations_within_the_allowance_loses_its_precedence() {
    let mut model = create_model_with_throughput();
    let mut flows =
        Vec::from_iter((1..5).map(|account| Flow::new(account, create_cancel(), 450_000)));
    flows.push(Flow::new(0, create_place(), 5_000));
    (0..3).for_each(|_| model.run_flows(&mut flows, 1_000));
    assert_eq!(flows[4].admitted_count, 5_000);
}

/// `sign_orders` gets a shard and a number of orders.
fn delay_first_shard(
    harness: &mut FrontendHarness,
    sign_orders: impl Fn(&mut FrontendHarness, u16, usize) -> SignedRequest,
) {
    harness.set_backlog(0, 5_000);
    let (mut state, mut slow_jobs) = (GroupState::new(&harness.venue.genesis, GROUP), Vec::new());
    let context = harness.venue.create_replica_context(0);
    // Each block has 250 events for shard 0, which executes only every second step.
    for height in 1..=60 {
        harness.now = harness.now + Duration::from_millis(50);
        let requests = [(0, 250), (2, 1)].map(|(shard, count)| sign_orders(harness, shard, count));
        let block = VerifiedBlock::from_verdicts(
            create_block(height, requests.into()).certified,
            Vec::new(),
        );
        state.push_block(block, std::slice::from_ref(&harness.venue.committee), harness.now, false);
        // A reader limits each job to one block.
        let mut jobs = state.take_jobs(1, |shard| shard.0 == 0);
        state.apply_result(jobs.pop().unwrap().run(|_| unreachable!()));
        slow_jobs.append(&mut jobs);
        if height % 2 == 0 {
            state.apply_result(slow_jobs.pop().unwrap().run(|_| unreachable!()));
            let batch = state.take_batch().unwrap();
            let signature = OperatorSignature {
                operator: context.operator,
                signature: context.sign(&batch.header),
            };
            harness.send_notice(0, FrontendNotice::Batch(batch.into(), signature));
        }
    }
}

/// Account 1 is named in the requests for the slow shard, and account 3 in those for the other.
#[test]
fn slow_shard_sheds_only_the_sealed_orders_of_its_own_senders() {
    const STRANGER: u64 = 9;
    for (slow_signer, expected) in [(1, Err(Overloaded)), (STRANGER, Ok(()))] {
        let mut harness = sealed_intake::create_configured_harness(FrontendConfig::default());
        let seal_orders = |harness: &FrontendHarness, shard: u16, count, signer: Option<u64>| {
            let (account, expires_at) =
                (1 + u64::from(shard), harness.now + Duration::from_secs(3));
            let request = create_request(shard, account, 1, vec![create_place(); count]);
            let signer = signer.unwrap_or(account);
            sealed_intake::seal_request(harness, Request { expires_at, ..request }, signer)
        };
        let connection = harness.log_in_accounts([1, 3]);
        [1, 3].into_iter().for_each(|account| harness.change_account_key(account, true));
        delay_first_shard(&mut harness, |harness, shard, count| {
            let request = seal_orders(harness, shard, count, (shard == 0).then_some(slow_signer));
            open_with_subkeys(&request, &[FALSE_SUBKEY; _])
        });
        let requests = [2, 0].map(|shard| seal_orders(&harness, shard, 250, None));
        assert_eq!(harness.submit_requests(connection, &requests), [Ok(()), expected]);
    }
}

#[test]
fn slow_shard_sheds_only_the_orders_for_that_shard() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    delay_first_shard(&mut harness, |harness, shard, count| {
        harness.sign_actions(shard, 9, vec![create_place(); count])
    });
    let requests = [2, 0].map(|shard| harness.sign_actions(shard, 1, vec![create_place(); 250]));
    assert_eq!(harness.submit_requests(connection, &requests), [Ok(()), Err(Overloaded)]);
    assert_eq!(harness.submit_action(connection, 0, 1, create_cancel()), Ok(()));
}

/// The following tests choose backlogs within this range.
fn create_range_config() -> FrontendConfig {
    FrontendConfig {
        shedding_backlog_events: 100_000,
        max_backlog_events: 300_000,
        ..FrontendConfig::default()
    }
}

#[test]
fn cancellations_are_shed_last() {
    let mut harness = FrontendHarness::new(create_range_config());
    let connection = harness.connect_registered_account(1);
    harness.set_backlog(0, 260_000);
    assert_eq!(harness.submit_action(connection, 0, 1, create_place()), Err(Overloaded));
    assert_eq!(harness.submit_action(connection, 0, 1, create_cancel()), Ok(()));
    let mixed = harness.sign_actions(0, 1, vec![create_cancel(), create_place()]);
    assert_eq!(harness.submit_requests(connection, &[mixed]), [Err(Overloaded)]);
    harness.set_backlog(0, 300_000);
    assert_eq!(harness.submit_action(connection, 0, 1, create_cancel()), Err(Overloaded));
}

#[test]
fn backlogs_add_up_but_a_stalled_group_does_not_affect_a_healthy_one() {
    let mut harness = FrontendHarness::new(create_range_config());
    let connection = harness.connect_registered_account(1);
    harness.set_backlog(0, 400_000);
    harness.set_backlog(1, 1_000);
    assert_eq!(harness.submit_action(connection, 1, 1, create_place()), Ok(()));
    harness.set_backlog(1, 150_000);
    assert_eq!(harness.submit_action(connection, 1, 1, create_place()), Err(Overloaded));
}

#[test]
fn admission_is_bounded_between_load_notices() {
    let config = FrontendConfig {
        shedding_backlog_events: 50,
        max_backlog_events: 100,
        ..Default::default()
    };
    let mut harness = FrontendHarness::new(config);
    let connection = harness.connect_registered_account(1);
    let admitted_counts = (0..5).map(|_| {
        harness.now = harness.now + Duration::from_secs(2);
        harness.submit_orders(connection, 1, 200)
    });
    assert!((50..=100).contains(&admitted_counts.sum::<usize>()));
}

/// Relay orders the union of the admitted sets, so it must be no larger than the largest set.
#[test]
fn replicas_with_different_backlogs_and_clocks_admit_nested_sets() {
    let mut replicas = [0, 1].map(|_| FrontendHarness::new(create_range_config()));
    let connections = replicas.each_mut().map(|replica| replica.connect_registered_account(1));
    let mut admitted_counts = [0, 0];
    for elapsed_ms in 0..1_500 {
        replicas[0].now = START_TIME + Duration::from_millis(elapsed_ms);
        replicas[1].now = replicas[0].now + Duration::from_millis(333);
        let requests = replicas[0].sign_orders(1, 1);
        let is_admitted = [(0, 175_000), (1, 178_000)].map(|(index, backlog)| {
            replicas[index].set_backlog(0, backlog);
            let is_admitted =
                replicas[index].submit_requests(connections[index], &requests) == [Ok(())];
            admitted_counts[index] += u32::from(is_admitted);
            is_admitted
        });
        assert_ne!(is_admitted, [false, true]);
    }
    assert!(300 < admitted_counts[1] && admitted_counts[0] < 1_400, "{admitted_counts:?}");
}

#[test]
fn reusing_a_favourable_expires_at_gains_at_most_twice_the_threshold() {
    let mut harness = FrontendHarness::new(create_range_config());
    let connection = harness.connect_registered_account(1);
    // This backlog sets the threshold to about 40 events/s.
    let mut submit_for_two_seconds = |fixed_expiry: Option<_>| {
        let admitted_expiries = (0..2_000).filter_map(|_| {
            harness.now = harness.now + Duration::from_millis(1);
            harness.set_backlog(0, 200_000);
            let mut request = Request::clone(&harness.sign_orders(1, 1)[0].decode_part(0));
            request.expires_at = fixed_expiry.unwrap_or(request.expires_at);
            let request = [harness.venue.sign_request(request, &derive_account_key(1))];
            harness.submit_requests(connection, &request)[0].ok().map(|()| request[0].expires_at)
        });
        admitted_expiries.collect::<Vec<_>>()
    };
    let favourable_expiry = submit_for_two_seconds(None).pop();
    let admitted_count = submit_for_two_seconds(favourable_expiry).len();
    assert!((80..=200).contains(&admitted_count), "{admitted_count}");
}

#[test]
fn saturated_frontend_keeps_cancellations_and_light_senders() {
    check_saturated_frontend(FrontendConfig { max_requests_per_poll: 100, ..Default::default() });
    // 16 requests of the heavy sender and both of the light one need no verification at intake.
    check_saturated_frontend(FrontendConfig {
        max_verifications_per_poll: 82,
        ..Default::default()
    });
}

fn check_saturated_frontend(config: FrontendConfig) {
    let mut harness = FrontendHarness::new(config);
    let (heavy, light) =
        (harness.connect_registered_account(1), harness.connect_registered_account(2));
    let (flood, light_orders) = (harness.sign_orders(1, 500), harness.sign_orders(2, 2));
    let cancellation = [harness.sign_actions(0, 1, vec![create_cancel()])];
    harness.queue_requests(heavy, &flood);
    harness.queue_requests(heavy, &cancellation);
    harness.queue_requests(light, &light_orders);
    let verdicts = collect_verdicts(&harness.poll_effects());
    assert!(
        cancellation.iter().chain(&light_orders).all(|request| verdicts[&request.digest()].is_ok())
    );
    let status = harness.frontend.get_status();
    assert_eq!((status.admitted_request_count, status.overloaded_request_count), (100, 403));
}

#[test]
fn full_disk_admits_cancellations_at_their_limit_despite_refused_retries() {
    let mut model = LoadModel::new();
    model.harness.send_notice(0, FrontendNotice::DiskFull(true));
    let mut flows = [Flow::new(1, create_cancel(), 20_000)];
    (0..2).for_each(|_| model.run_flows(&mut flows, 1_000));
    assert!(flows[0].admitted_count.abs_diff(1_000) <= flows[0].events_per_request);
}

#[test]
fn burst_of_cancellations_from_many_accounts_displaces_no_order() {
    let mut flows =
        Vec::from_iter((1..=20).map(|account| Flow::new(account, create_cancel(), 300_000)));
    flows.push(Flow::new(0, create_place(), 5_000));
    let mut model = create_model_with_throughput();
    model.run_flows(&mut [], 1_000);
    model.run_flows(&mut flows, 1_000);
    assert_eq!(flows[20].admitted_count, 5_000, "orders were displaced");
}

#[test]
fn market_maker_cancels_all_its_orders_at_once_during_an_overload() {
    // In the first case, another frontend admitted the orders.
    for (order_count, cancel_count) in [(0, 20_000), (100_000, 100_000)] {
        let mut model = create_model_with_throughput();
        model.run_flows(&mut [Flow::new(0, create_place(), order_count)], 1_000);
        model.backlog = 600_000;
        let mut flows = [Flow::new(0, create_cancel(), 1_000_000)];
        model.run_flows(&mut flows, cancel_count / 1_000);
        assert_eq!(flows[0].admitted_count, cancel_count);
    }
}

#[test]
fn cancellations_get_four_times_the_share_of_orders() {
    let mut flows =
        Vec::from_iter((1..=6).map(|account| Flow::new(account, create_place(), 300_000)));
    flows.push(Flow::new(0, create_cancel(), 480_000));
    let mut model = LoadModel::new();
    (0..2).for_each(|_| model.run_flows(&mut flows, 1_000));
    let admitted_count = flows[6].admitted_count;
    assert!((350_000..450_000).contains(&admitted_count), "{admitted_count}");
}

#[test]
fn full_disk_admits_a_cancellation_beside_an_order() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    harness.send_notice(0, FrontendNotice::DiskFull(true));
    let request = harness.sign_actions(0, 1, vec![create_place(), create_cancel()]);
    assert_eq!(harness.submit_requests(connection, &[request]), [Ok(())]);
}

/// Returns the verdicts of 1,000 requests, each of which holds an order and a cancellation.
fn submit_mixed_requests_on_full_disk(
    harness: &mut FrontendHarness,
    connection: ConnectionId,
) -> Vec<Result<(), RefusalCause>> {
    harness.send_notice(0, FrontendNotice::DiskFull(true));
    let requests = Vec::from_iter(
        (0..1_000).map(|_| harness.sign_actions(0, 1, vec![create_place(), create_cancel()])),
    );
    harness.submit_requests(connection, &requests)
}

#[test]
fn full_disk_limits_the_orders_beside_cancellations() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let verdicts = submit_mixed_requests_on_full_disk(&mut harness, connection);
    assert_eq!(verdicts.iter().flatten().count(), 500);
    assert_eq!(harness.submit_action(connection, 0, 1, create_cancel()), Ok(()));
}

/// A signed request cannot be split; see journal/bugs/admission-full-disk-refuses-mixed-request.md.
#[test]
fn full_disk_refuses_a_mixed_request_whole_and_admits_its_cancellation_alone() {
    let mut harness = FrontendHarness::new(FrontendConfig::default());
    let connection = harness.connect_registered_account(1);
    let verdicts = submit_mixed_requests_on_full_disk(&mut harness, connection);
    assert_eq!(verdicts[500..], [Err(RefusalCause::DiskFull); 500]);
    for _ in 500..1_000 {
        assert_eq!(harness.submit_action(connection, 0, 1, create_cancel()), Ok(()));
    }
}
