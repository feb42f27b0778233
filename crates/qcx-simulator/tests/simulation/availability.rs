//! A Byzantine replica that tries to leave honest replicas without the requests or blocks that they
//! need.

use crate::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::request::Request;
use qcx_protocol::testing::{append_test_change, derive_test_key};
use qcx_protocol::{
    Amount, AssetId, CommitteeChain, Digest, PairId, ShardId, SignedRequest, Timestamp,
};
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_sequencer::*;
use qcx_storage::Disk;
use qcx_storage::wal::WAL_FILE_NAME;
use std::cell::RefCell;
use std::rc::Rc;

const BYZANTINE: NodeIndex = 3;

/// Replaces the Byzantine replica's ordering messages with scripted ones.
struct Script {
    simulation: Simulation,
    /// Sender, recipient and message. Borrowed while a scripted message is being sent.
    messages: Rc<RefCell<Vec<(NodeIndex, NodeIndex, OrderingMessage)>>>,
    byzantine_tip: LogTip,
}

impl Script {
    fn start() -> Result<Self, Violation> {
        let adversary =
            Adversary::Wrapped(OperatorId::ALL[BYZANTINE], Box::new(|_, stages| stages));
        let config = SimulationConfig { checkpoint_interval: 1 << 30, ..SimulationConfig::new(0) };
        let simulation = Simulation::start(config, Some(adversary))?;
        let mut script = Self { simulation, messages: Rc::default(), byzantine_tip: LogTip::EMPTY };
        script.set_filter(|_, _, _| true);
        commit_orders(&mut script.simulation, 1)?;
        script.simulation.run_for(SECOND / 10)?;
        script.byzantine_tip = script.list_segments(BYZANTINE).last().unwrap().compute_tip();
        Ok(script)
    }

    fn set_filter(
        &mut self,
        is_delivered: impl Fn(NodeIndex, NodeIndex, &OrderingMessage) -> bool + 'static,
    ) {
        let messages = self.messages.clone();
        self.simulation.set_message_filter(move |sender, recipient, message| {
            let (PeerMessage::Ordering(message), Ok(mut messages)) =
                (message, messages.try_borrow_mut())
            else {
                return true;
            };
            messages.push((sender, recipient, message.clone()));
            is_delivered(sender, recipient, message)
        });
    }

    fn list_segments(&self, author: NodeIndex) -> Vec<SignedSegment> {
        let messages = self.messages.borrow();
        let segments = messages.iter().filter_map(|(sender, _, message)| match message {
            OrderingMessage::Segment(signed) if *sender == author => Some((**signed).clone()),
            _ => None,
        });
        segments.collect()
    }

    fn create_segment(
        &self,
        parent: LogTip,
        incarnation: u64,
        keys: &[RequestKey],
    ) -> SignedSegment {
        let entries = keys.iter().map(|&key| Entry { key, timestamp: Timestamp::ZERO }).collect();
        let segment = Segment::new(incarnation, entries, Timestamp::ZERO, None);
        let statement = TipStatement { group: GROUP, tip: parent.append_segment(&segment) };
        let signature = self.simulation.get_context(BYZANTINE).sign(&statement);
        SignedSegment { parent, segment: segment.into(), signature, request_sizes: Vec::new() }
    }

    fn send_message(&mut self, recipient: NodeIndex, message: OrderingMessage) {
        let _guard = self.messages.borrow_mut();
        let message = PeerMessage::Ordering(message);
        self.simulation.send_peer_message(BYZANTINE, &[OperatorId::ALL[recipient]], &message);
    }
}

/// Each honest leader gets its own segment, with the digest of a sequenced request under a false
/// expiry. If that key counted as settled for a while, no peer could vote for the leader afterwards.
#[test]
fn false_expiry_of_a_sequenced_request_does_not_block_honest_leaders() -> TestResult {
    let mut script = Script::start()?;
    let segments = script.list_segments(0);
    let sequenced =
        segments.iter().find_map(|signed| signed.segment.entries().first()).unwrap().key;
    script.set_filter(|sender, _, _| sender != BYZANTINE);
    let key = RequestKey { expires_at: Timestamp(sequenced.expires_at.0 + (1 << 40)), ..sequenced };
    let links = [0, 1, 2].map(|node| {
        let link = script.create_segment(script.byzantine_tip, node as u64, &[]);
        let successor = script.create_segment(link.compute_tip(), node as u64, &[key]);
        script.send_message(node, OrderingMessage::Segment(successor.into()));
        link
    });
    script.simulation.run_for(5 * SECOND)?;
    commit_orders(&mut script.simulation, 1)?;
    for (node, link) in links.into_iter().enumerate() {
        script.send_message(node, OrderingMessage::Segment(link.into()));
    }
    commit_orders(&mut script.simulation, 5).map(drop)
}

/// A tombstone is replicated state until its request expires.
#[test]
fn request_with_a_distant_expiry_is_not_relayed() -> TestResult {
    for (extra_lifetime, is_relay_expected) in [(SECOND, true), (3600 * SECOND, false)] {
        let mut script = Script::start()?;
        script.set_filter(|sender, _, _| sender != BYZANTINE);
        let number = script.simulation.reserve_number(0);
        let event = Event::new(number, Action::CancelAll { pair: PairId(0) });
        let original = script.simulation.sign_request(0, event, None);
        let request = Request {
            expires_at: original.expires_at + extra_lifetime,
            ..Request::clone(&original.decode_part(0))
        };
        let cluster_id = script.simulation.genesis().compute_cluster_id();
        let request =
            SignedRequest::sign(request, &cluster_id, &derive_test_key("account", 0)).unwrap();
        let key = RequestKey::from(&request);
        let segment = script.create_segment(script.byzantine_tip, 0, &[key]);
        script.send_message(0, OrderingMessage::Segment(segment.into()));
        for _ in 0..10 {
            script.simulation.run_for(SECOND / 50)?;
            script.send_message(0, OrderingMessage::Requests(vec![request.clone()]));
        }
        let segments = script.list_segments(0);
        let mut entries = segments.iter().flat_map(|signed| signed.segment.entries());
        assert_eq!(entries.any(|entry| entry.key == key), is_relay_expected);
    }
    Ok(())
}

/// The Byzantine replica adds every old block to each new one, which would make it look like the
/// fastest source.
#[test]
fn padded_chain_replies_are_ignored() -> TestResult {
    let mut script = Script::start()?;
    commit_orders(&mut script.simulation, 100)?;
    script.set_filter(|sender, recipient, _| sender != 0 && recipient != 0);
    commit_orders(&mut script.simulation, 20)?;
    script.messages.take();
    script.send_message(1, OrderingMessage::FetchChain { first_height: 1, omits_requests: false });
    script.simulation.run_for(SECOND / 5)?;
    let chain = script.messages.take().into_iter().find_map(|(_, _, message)| match message {
        OrderingMessage::Chain { first_height: 1, blocks } => Some(blocks),
        _ => None,
    });
    let chain = chain.unwrap();
    // Node 0 hears only the Byzantine replica, whose own replies are replaced.
    script.set_filter(|sender, recipient, message| {
        recipient != 0 || (sender == BYZANTINE && matches!(message, OrderingMessage::Heartbeat(_)))
    });
    let get_height = |script: &Script| get_status(&script.simulation, 0).ordering.committed_height;
    let (old_height, mut reply_count) = (get_height(&script), 0);
    for _ in 0..700 {
        script.simulation.run_for(SECOND / 1000)?;
        for message in script.messages.take() {
            if let (0, BYZANTINE, OrderingMessage::FetchChain { first_height, .. }) = message {
                let blocks = chain.iter().take(first_height as usize).cloned().collect();
                script.send_message(0, OrderingMessage::Chain { first_height, blocks });
                reply_count += 1;
            }
        }
    }
    assert!(reply_count > 0);
    assert_eq!(get_height(&script), old_height);
    script.simulation.heal_faults();
    script.simulation.inject_fault(Fault::Kill(BYZANTINE), 100 * SECOND);
    script.simulation.check_liveness()
}

#[test]
fn relay_quota_counts_the_bytes_of_large_events() -> TestResult {
    for (address_size, is_fetch_expected) in [(10, true), (32_000, false)] {
        let mut script = Script::start()?;
        script.set_filter(|sender, _, _| sender == 0);
        // The large requests cost 125,000 units, which exceeds the burst of 100,000.
        let requests = (0..1000).map(|_| {
            let (asset, amount, address) = (AssetId(0), Amount::ONE, "a".repeat(address_size));
            let number = script.simulation.reserve_number(0);
            let event = Event::new(number, Action::Withdraw { asset, amount, address });
            script.simulation.sign_request(0, event, None)
        });
        let mut requests: Vec<_> = requests.collect();
        let last_key = RequestKey::from(&requests.pop().unwrap());
        let keys: Vec<_> = requests.iter().map(RequestKey::from).collect();
        let first = script.create_segment(script.byzantine_tip, 0, &keys);
        let second = script.create_segment(first.compute_tip(), 0, &[last_key]);
        for message in [
            OrderingMessage::Segment(first.into()),
            OrderingMessage::Requests(requests),
            OrderingMessage::Segment(second.into()),
        ] {
            script.send_message(0, message);
            script.simulation.run_for(SECOND / 20)?;
        }
        let has_fetched = script.messages.take().iter().any(|(_, _, message)| {
            matches!(message, OrderingMessage::FetchRequests(keys) if keys.contains(&last_key))
        });
        assert_eq!(has_fetched, is_fetch_expected);
    }
    Ok(())
}

/// The forgery's segment never commits, because the Byzantine replica withholds its other request.
#[test]
fn uncommitted_forgery_does_not_retain_the_write_ahead_log() -> TestResult {
    let mut script = Script::start()?;
    script.set_filter(|sender, _, _| sender != BYZANTINE);
    let number = script.simulation.reserve_number(0);
    let event = Event::new(number, Action::CancelAll { pair: PairId(0) });
    let mut request =
        Request::clone(&script.simulation.sign_request(0, event, None).decode_part(0));
    request.expires_at = request.expires_at + 100 * SECOND;
    let forgery =
        SignedRequest::sign(request, &Digest::ZERO, &derive_test_key("byzantine", 0)).unwrap();
    let key = RequestKey::from(&forgery);
    let keys = [key, RequestKey { digest: Digest::ZERO, ..key }];
    let segment = script.create_segment(script.byzantine_tip, 0, &keys);
    script.send_message(0, OrderingMessage::Segment(segment.into()));
    script.simulation.run_for(SECOND / 50)?;
    script.send_message(0, OrderingMessage::Requests(vec![forgery]));
    script.simulation.run_for(SECOND / 50)?;
    script.messages.take();
    let mut log_sizes = Vec::new();
    for _ in 0..150 {
        commit_orders(&mut script.simulation, 1)?;
        script.simulation.run_for(SECOND / 10)?;
        log_sizes.push(script.simulation.get_disk(0).read_file(WAL_FILE_NAME).unwrap().len());
    }
    assert_eq!(log_sizes[149], log_sizes[49]);
    // The dropped body must not count as available for a later vote.
    assert!(script.messages.take().iter().any(|(_, _, message)| {
        matches!(message, OrderingMessage::FetchRequests(keys) if keys.contains(&key))
    }));
    Ok(())
}

/// The requests exceed what a replica logs before their segment commits, which it never does.
#[test]
fn requests_of_an_uncommitted_log_are_no_backlog_and_are_dropped() -> TestResult {
    let mut script = Script::start()?;
    script.set_filter(|sender, _, _| sender != BYZANTINE);
    let requests = Vec::from_iter((0..450).map(|_| {
        let (asset, amount, address) = (AssetId(0), Amount::ONE, "a".repeat(32_000));
        let number = script.simulation.reserve_number(0);
        let event = Event::new(number, Action::Withdraw { asset, amount, address });
        script.simulation.sign_request(0, event, None)
    }));
    let mut keys = Vec::from_iter(requests.iter().map(RequestKey::from));
    let last_key = keys[keys.len() - 1];
    keys.push(RequestKey { digest: Digest::ZERO, ..last_key });
    let mut segment = script.create_segment(script.byzantine_tip, 0, &keys);
    segment.request_sizes = requests.iter().map(Into::into).collect();
    script.send_message(0, OrderingMessage::Segment(segment.into()));
    script.simulation.run_for(SECOND / 50)?;
    script.send_message(0, OrderingMessage::Requests(requests));
    script.simulation.run_for(SECOND)?;
    let status = &get_status(&script.simulation, 0).ordering;
    assert!(status.relayed_request_count >= 450);
    assert_eq!(status.pending_request_count, 0);
    script.messages.take();
    for _ in 0..20 {
        commit_orders(&mut script.simulation, 1)?;
        script.simulation.run_for(SECOND / 10)?;
    }
    assert!(script.messages.take().iter().any(|(_, _, message)| {
        matches!(message, OrderingMessage::FetchRequests(keys) if keys.contains(&last_key))
    }));
    Ok(())
}

/// The Byzantine replica lowers node 0's expiry limit between the fetch of its requests and their
/// verification.
#[test]
fn requests_above_a_lowered_expiry_limit_leave_the_backlog() -> TestResult {
    let mut script = Script::start()?;
    script.simulation.run_for(SECOND)?;
    let heartbeat = script.messages.take().into_iter().rev().find_map(|message| match message {
        (BYZANTINE, 0, OrderingMessage::Heartbeat(heartbeat)) => Some(heartbeat),
        _ => None,
    });
    let report_clock = |script: &mut Script, log_clock| {
        let mut heartbeat = heartbeat.clone().unwrap();
        heartbeat.log_clock = log_clock;
        script.send_message(0, OrderingMessage::Heartbeat(heartbeat));
    };
    script.set_filter(|sender, _, _| sender != BYZANTINE);
    // The jitter separates node 0's samples of the two honest clocks by a few milliseconds.
    let conditions = NetworkConditions::with_delay(Duration::from_millis(15));
    script.simulation.inject_fault(Fault::DegradeNetwork(conditions), 1000 * SECOND);
    script.simulation.run_for(SECOND)?;
    let cluster_id = script.simulation.genesis().compute_cluster_id();
    for incarnation in 0..20 {
        let limit = script.simulation.estimate_shard_time(0, ShardId(0)) + 120 * SECOND;
        let requests = Vec::from_iter((70..130).map(|milliseconds| {
            let number = script.simulation.reserve_number(0);
            let event = Event::new(number, Action::CancelAll { pair: PairId(0) });
            let original = script.simulation.sign_request(0, event, None);
            let expires_at = limit + Duration::from_millis(milliseconds);
            let request = Request { expires_at, ..Request::clone(&original.decode_part(0)) };
            SignedRequest::sign(request, &cluster_id, &derive_test_key("account", 0)).unwrap()
        }));
        let mut keys = Vec::from_iter(requests.iter().map(RequestKey::from));
        keys.push(RequestKey { digest: Digest::ZERO, ..keys[0] });
        let segment = script.create_segment(script.byzantine_tip, incarnation, &keys);
        script.send_message(0, OrderingMessage::Segment(segment.into()));
        report_clock(&mut script, Timestamp::MAX);
        script.simulation.run_for(SECOND / 10)?;
        script.send_message(0, OrderingMessage::Requests(requests));
        report_clock(&mut script, Timestamp::ZERO);
        script.simulation.run_for(SECOND / 5)?;
    }
    for _ in 0..20 {
        commit_orders(&mut script.simulation, 1)?;
        script.simulation.run_for(SECOND)?;
    }
    assert_eq!(get_status(&script.simulation, 0).ordering.pending_request_count, 0);
    Ok(())
}

/// The Byzantine replica commits the largest watermark and is replaced. Its successor never starts.
/// With that watermark and the same from another seat, one log alone would advance the horizon.
#[test]
fn committed_watermark_of_a_retired_key_does_not_count() -> TestResult {
    let mut script = Script::start()?;
    script.set_filter(|sender, _, _| sender != BYZANTINE);
    let (parent, segment) =
        (script.byzantine_tip, Segment::new(1, Vec::new(), Timestamp::MAX, None));
    let statement = TipStatement { group: GROUP, tip: parent.append_segment(&segment) };
    let signature = script.simulation.get_context(BYZANTINE).sign(&statement);
    let signed =
        SignedSegment { parent, segment: segment.into(), signature, request_sizes: Vec::new() };
    (0..3).for_each(|node| {
        script.send_message(node, OrderingMessage::Segment(signed.clone().into()))
    });
    commit_orders(&mut script.simulation, 2)?;
    let mut chain = CommitteeChain::from_genesis(script.simulation.genesis());
    append_test_change(&mut chain, OperatorId::ALL[BYZANTINE]);
    script.simulation.inject_fault(Fault::Kill(BYZANTINE), 100 * SECOND);
    script.simulation.submit_committee_changes(0, &chain);
    commit_orders(&mut script.simulation, 2)?;

    let fetch = PeerMessage::Ordering(OrderingMessage::FetchChain {
        first_height: 1,
        omits_requests: false,
    });
    script.simulation.send_peer_message(1, &[OperatorId::ALL[0]], &fetch);
    script.simulation.run_for(SECOND / 5)?;
    let blocks =
        script.messages.take().into_iter().rev().find_map(|(_, _, message)| match message {
            OrderingMessage::Chain { first_height: 1, blocks } => Some(blocks),
            _ => None,
        });
    let (mut sequencer, mut is_counted_by_epoch) = (Sequencer::default(), [None; 2]);
    for certified in blocks.unwrap() {
        certified.block.apply_to_sequencer(&mut sequencer);
        let mut probe = sequencer.clone();
        OperatorId::ALL[..2]
            .iter()
            .for_each(|&author| probe.apply_segment(author, &signed.segment));
        probe.sequence_requests();
        let epoch = certified.certificate.statement.epoch as usize;
        *is_counted_by_epoch[epoch].get_or_insert(false) |=
            probe.horizon() > sequencer.horizon() + 3600 * SECOND;
    }
    assert_eq!(is_counted_by_epoch, [Some(true), Some(false)]);
    Ok(())
}

/// Each order is measured once, from its send to its receipt, while the leaders rotate.
#[test]
fn every_order_commits_within_two_seconds_while_any_node_is_paused() -> TestResult {
    for seed in 0..8 {
        let mut simulation = start_simulation(seed)?;
        for node in 0..4 {
            let pause_time = 8 * LIVENESS_LIMIT;
            let resumed_at = simulation.now() + pause_time;
            simulation.inject_fault(Fault::Pause { node, is_clock_frozen: false }, pause_time);
            commit_orders(&mut simulation, 8)?;
            simulation.run_for(resumed_at - simulation.now())?;
            simulation.wait_for_convergence()?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn every_replica_knows_which_one_commits_or_executes_over_a_second_late() -> TestResult {
    for stage in [StageKind::Execution, StageKind::Ordering] {
        let mut simulation = start_simulation(0)?;
        let list_lags = |simulation: &Simulation, node| {
            get_status(simulation, node).ordering.operators.map(|operator| operator.is_lagging)
        };
        commit_orders(&mut simulation, 5)?;
        simulation.run_for(2 * SECOND)?;
        assert!((0..4).all(|node| list_lags(&simulation, node) == [false; 4]));
        let fault = Fault::SlowStage { node: 3, stage, extra_delay: 3 * SECOND };
        simulation.inject_fault(fault, 30 * SECOND);
        let mut has_seen_lag = [false; 4];
        for _ in 0..250 {
            commit_orders(&mut simulation, 1)?;
            simulation.run_for(SECOND / 10)?;
            for (node, has_seen_lag) in has_seen_lag.iter_mut().enumerate() {
                let lags = list_lags(&simulation, node);
                assert!(
                    node == 3 || lags[..3] == [false; 3],
                    "{stage:?}: node {node} has {lags:?}"
                );
                *has_seen_lag |= lags[3];
            }
        }
        assert_eq!(has_seen_lag, [true; 4], "{stage:?}");
        simulation.heal_faults();
        simulation.run_for(6 * SECOND)?;
        assert!((0..4).all(|node| list_lags(&simulation, node) == [false; 4]));
        simulation.finish()?;
    }
    Ok(())
}
