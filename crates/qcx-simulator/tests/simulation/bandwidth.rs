//! Links on which a reply takes longer than the timeout of its fetch.

use crate::*;
use qcx_protocol::message::ClientMessage;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{Chain, CompactProposal, Hedged, Proposal};
use std::sync::{Arc, Mutex};

const LAGGING_NODE: NodeIndex = 3;
/// The load below fills about half of each link between nodes.
const BYTES_PER_SECOND: u32 = 300_000;
const SEND_INTERVAL: Duration = Duration::from_millis(4);

/// The links are sized for unsealed requests, which have half the bytes.
fn create_config(network: NetworkConditions, is_sealed: bool) -> SimulationConfig {
    SimulationConfig {
        network,
        is_sealed,
        checkpoint_interval: 1 << 30,
        ..SimulationConfig::new(0)
    }
}

fn run_load(simulation: &mut Simulation, duration: Duration) -> Result<Vec<Submission>, Violation> {
    let (end, mut submissions) = (simulation.now() + duration, Vec::new());
    while simulation.now() < end {
        submissions
            .extend((0..8).map(|index| simulation.submit_order(index % 2, OperatorSet::ALL)));
        simulation.run_for(SEND_INTERVAL)?;
    }
    Ok(submissions)
}

fn check_fault_during_lag(lag: Duration, extra_fault: Option<Fault>) -> TestResult {
    let latency = measure_fault_during_lag(lag, extra_fault, false, BYTES_PER_SECOND)?;
    assert!(latency < LIVENESS_LIMIT, "an order took {latency:?}");
    Ok(())
}

/// Cuts one node off from its peers for `lag`, and kills another when it reconnects. Returns the
/// longest time until an order's receipt.
fn measure_fault_during_lag(
    lag: Duration,
    extra_fault: Option<Fault>,
    is_sealed: bool,
    bytes_per_second: u32,
) -> Result<Duration, Violation> {
    let network = NetworkConditions {
        bytes_per_second: Some(bytes_per_second),
        ..NetworkConditions::with_delay(Duration::from_micros(1500))
    };
    let config = create_config(network, is_sealed);
    let mut simulation = Simulation::start(config, None)?;
    run_load(&mut simulation, SECOND * 2 / 5)?;
    let links = list_links_between(&[LAGGING_NODE], &[0, 1, 2]);
    for fault in extra_fault.into_iter().chain([Fault::Partition(links, LinkFailure::Disconnect)]) {
        simulation.inject_fault(fault, lag);
    }
    let mut submissions = run_load(&mut simulation, lag)?;
    simulation.inject_fault(Fault::Kill(2), 1000 * SECOND);
    submissions.extend(run_load(&mut simulation, 2 * SECOND)?);
    simulation.wait_for_clients()?;
    let mut max_latency = Duration::ZERO;
    for submission in submissions {
        simulation.wait_for_receipt(submission, Duration::ZERO)?;
        let record = simulation.get_record(submission);
        max_latency = max_latency.max(record.completed_at.unwrap() - record.submitted_at);
    }
    simulation.finish().map(|_| max_latency)
}

#[test]
fn partitioned_replica_catches_up_while_the_quorum_needs_it() -> TestResult {
    check_fault_during_lag(SECOND, None)
}

/// Shares are late on the full links, and fetching their blocks again would keep the links full.
#[test]
fn partitioned_replica_catches_up_on_sealed_blocks_while_the_quorum_needs_it() -> TestResult {
    for bytes_per_second in [280_000, BYTES_PER_SECOND, 310_000] {
        let latency = measure_fault_during_lag(SECOND, None, true, bytes_per_second)?;
        assert!(
            latency < LIVENESS_LIMIT,
            "an order took {latency:?} at {bytes_per_second} bytes/s"
        );
    }
    Ok(())
}

#[test]
fn paused_replica_catches_up_while_the_quorum_needs_it() -> TestResult {
    check_fault_during_lag(
        SECOND,
        Some(Fault::Pause { node: LAGGING_NODE, is_clock_frozen: false }),
    )
}

#[test]
fn replica_without_clients_catches_up_while_the_quorum_needs_it() -> TestResult {
    check_fault_during_lag(SECOND, Some(Fault::DisconnectClients(LAGGING_NODE)))
}

/// The missed blocks take over 2 s to cross a link; see journal/bugs/k16-liveness-during-catch-up.md.
#[test]
fn orders_wait_for_about_the_lag_of_a_replica_that_the_quorum_needs() -> TestResult {
    let lag = 6 * SECOND;
    let latency = measure_fault_during_lag(lag, None, false, BYTES_PER_SECOND)?;
    assert!(latency > LIVENESS_LIMIT, "the missed blocks no longer exceed the link: {latency:?}");
    // The load fills half of each link, so the other half needs the lag for the missed blocks.
    assert!(latency <= lag + LIVENESS_LIMIT, "an order took {latency:?}");
    Ok(())
}

/// The logs fill under half of a link, but whole blocks with their requests exceed the rest.
fn restart_under_load(
    filter: impl FnMut(NodeIndex, NodeIndex, &PeerMessage) -> bool + Send + 'static,
) -> Result<Simulation, Violation> {
    let network = NetworkConditions {
        bytes_per_second: Some(BYTES_PER_SECOND),
        ..NetworkConditions::with_delay(Duration::from_millis(20))
    };
    let mut config = create_config(network, false);
    config.replica.history = Default::default();
    let mut simulation = Simulation::start(config, None)?;
    simulation.inject_fault(Fault::Kill(LAGGING_NODE), 2 * SECOND);
    simulation.set_message_filter(filter);
    for index in 0..8000 {
        simulation.submit_order(index % 2, OperatorSet::ALL);
        simulation.run_for(SECOND / 1000)?;
    }
    Ok(simulation)
}

#[test]
fn restarted_replica_catches_up_over_links_that_cannot_carry_the_chain() -> TestResult {
    let simulation = restart_under_load(|_, _, _| true)?;
    assert!(get_status(&simulation, LAGGING_NODE).ordering.is_voting);
    simulation.finish().map(drop)
}

/// Each reply takes 0.6 s to cross a link, which exceeds the timeout of the first fetch.
#[test]
fn slow_catch_up_fetches_few_blocks_twice() -> TestResult {
    let heights = Arc::new(Mutex::new(Vec::new()));
    let sent_heights = heights.clone();
    let network = NetworkConditions {
        bytes_per_second: Some(2 * BYTES_PER_SECOND),
        ..NetworkConditions::with_delay(Duration::from_millis(20))
    };
    let mut config = create_config(network, false);
    config.replica.history = Default::default();
    let mut simulation = Simulation::start(config, None)?;
    simulation.inject_fault(Fault::Kill(LAGGING_NODE), 8 * SECOND);
    simulation.set_message_filter(move |_, recipient, message| {
        if let (LAGGING_NODE, PeerMessage::Ordering(Chain { first_height, blocks })) =
            (recipient, message)
        {
            sent_heights.lock().unwrap().extend((*first_height..).take(blocks.len()));
        }
        true
    });
    for _ in 0..400 {
        for _ in 0..3 {
            let request = split_load::sign_full_request(&mut simulation, 0);
            let message = ClientMessage::Submit(request);
            for node in 0..LAGGING_NODE {
                simulation.send_client_message(0, node, &message);
            }
        }
        simulation.run_for(SECOND / 50)?;
    }
    simulation.wait_for_convergence()?;
    let mut heights = heights.lock().unwrap();
    let sent_count = heights.len();
    heights.sort_unstable();
    heights.dedup();
    assert!(sent_count < heights.len() * 3 / 2, "{sent_count} copies of {} blocks", heights.len());
    Ok(())
}

#[test]
fn replica_that_loses_proposals_fetches_blocks_without_its_pooled_requests() -> TestResult {
    // The end of the highest reply with requests.
    let full_height = Arc::new(Mutex::new(0));
    let observed_height = full_height.clone();
    let simulation = restart_under_load(move |_, recipient, message| match (recipient, message) {
        (LAGGING_NODE, PeerMessage::Ordering(Proposal(_) | CompactProposal(_) | Hedged(..))) => {
            false
        }
        (LAGGING_NODE, PeerMessage::Ordering(Chain { first_height, blocks })) => {
            if blocks.iter().any(|certified| !certified.requests.is_empty()) {
                let mut height = observed_height.lock().unwrap();
                *height = (first_height + blocks.len() as u64).max(*height);
            }
            true
        }
        _ => true,
    })?;
    let height = get_status(&simulation, LAGGING_NODE).ordering.committed_height;
    assert!(height > *full_height.lock().unwrap(), "height {height}, {full_height:?}");
    Ok(())
}

/// The short partition is served from the peers' memory, and the long one from their history.
#[test]
fn replica_that_lacks_a_few_large_requests_fetches_only_those() -> TestResult {
    for (is_sealed, request_count) in [(false, 10), (false, 80), (true, 10), (true, 80)] {
        let network = NetworkConditions::with_delay(Duration::from_millis(1));
        let mut simulation = Simulation::start(create_config(network, is_sealed), None)?;
        commit_orders(&mut simulation, 1)?;
        simulation.wait_for_convergence()?;
        let links = list_links_between(&[LAGGING_NODE], &[0, 1, 2]);
        let fault = Fault::Partition(links, LinkFailure::Disconnect);
        simulation.inject_fault(fault, SECOND / 50 * (request_count + 10));
        let mut held_digests = Vec::new();
        for index in 0..request_count {
            let mut request = split_load::sign_full_request(&mut simulation, 0);
            if is_sealed {
                request = simulation.seal_request(&request, 0, None, None);
            }
            let is_held = index % 5 > 0;
            held_digests.extend(is_held.then(|| request.digest()));
            let message = ClientMessage::Submit(request);
            for node in 0..LAGGING_NODE + usize::from(is_held) {
                simulation.send_client_message(0, node, &message);
            }
            simulation.run_for(SECOND / 50)?;
        }
        let digests = Arc::new(Mutex::new(Vec::new()));
        let sent_digests = digests.clone();
        simulation.set_message_filter(move |_, _, message| {
            if let PeerMessage::Ordering(Chain { blocks, .. }) = message {
                let requests = blocks.iter().flat_map(|certified| &certified.requests);
                sent_digests.lock().unwrap().extend(requests.map(|request| request.digest()));
            }
            true
        });
        simulation.run_for(SECOND)?;
        simulation.wait_for_convergence()?;
        let digests = digests.lock().unwrap();
        let held_count = digests.iter().filter(|digest| held_digests.contains(digest)).count();
        assert_eq!(held_count, 0, "sealed {is_sealed}, {request_count} requests");
        assert!(digests.len() >= request_count as usize / 5, "it fetched {}", digests.len());
    }
    Ok(())
}
