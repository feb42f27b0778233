//! Latency between distant operators, in one-way delays.

use crate::*;
use qcx_replica::PeerMessage;
use qcx_replica::ordering::OrderingMessage::{
    self, CompactProposal, Hedged, OrderVote, Proposal, Segment, Vote,
};

const DELAY: Duration = Duration::from_millis(15);

/// Returns the largest latency of a second of orders.
fn measure_delay_count(simulation: &mut Simulation) -> Result<f64, Violation> {
    let (mut submissions, mut max_latency) = (Vec::new(), Duration::ZERO);
    for _ in 0..500 {
        submissions.push(simulation.submit_order(0, OperatorSet::ALL));
        simulation.run_for(SECOND / 500)?;
    }
    for submission in submissions {
        simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
        let record = simulation.get_record(submission);
        max_latency = max_latency.max(record.completed_at.unwrap() - record.submitted_at);
    }
    Ok(max_latency.div_duration_f64(DELAY))
}

fn start_wide_area_simulation() -> Result<Simulation, Violation> {
    let mut config = SimulationConfig::new(1);
    config.network.min_delay = DELAY;
    let mut simulation = Simulation::start(config, None)?;
    measure_delay_count(&mut simulation)?;
    Ok(simulation)
}

#[test]
fn order_waits_one_delay_for_a_proposal_even_if_only_the_copies_arrive() -> TestResult {
    let mut simulation = start_wide_area_simulation()?;
    for _ in 0..2 {
        let delay_count = measure_delay_count(&mut simulation)?;
        assert!(delay_count < 7.5, "{delay_count}");
        simulation.set_message_filter(|_, _, message| {
            !matches!(
                message,
                PeerMessage::Ordering(
                    Segment(_) | Proposal(_) | CompactProposal(_) | Vote(_) | OrderVote { .. }
                )
            )
        });
    }
    simulation.finish().map(drop)
}

#[test]
fn optimistic_proposal_gets_no_vote_if_its_parent_gets_no_qc() -> TestResult {
    let mut simulation = start_wide_area_simulation()?;
    let initial_count = get_status(&simulation, 0).ordering.view_timeout_count;
    let failed_view = get_status(&simulation, 0).ordering.view + 30;
    simulation.set_message_filter(move |_, _, message| {
        let original: OrderingMessage = match message.clone() {
            PeerMessage::Ordering(Hedged(nonce, copy)) => copy.into_original(nonce),
            PeerMessage::Ordering(message) => message,
            _ => return true,
        };
        let Vote(vote) = original else { return true };
        assert_ne!(vote.statement.parent.view, failed_view);
        vote.statement.block.view != failed_view
    });
    // One view timeout, and no second one for the orphaned proposal.
    let delay_count = measure_delay_count(&mut simulation)?;
    assert!(delay_count < 24.0, "{delay_count}");
    let status = &get_status(&simulation, 0).ordering;
    assert_eq!((status.view_timeout_count - initial_count, status.excluded), (2, None));
    simulation.finish().map(drop)
}

/// Each connection between nodes is stalled a sixth of the time, and each of a client 1%.
#[test]
fn retransmissions_delay_under_a_twentieth_of_the_orders() -> TestResult {
    let mut config = SimulationConfig { client_count: 32, ..SimulationConfig::new(1) };
    (config.network.min_delay, config.checkpoint_interval) = (DELAY, 1 << 30);
    let network = NetworkConditions { retransmission_probability: 0.004, ..config.network };
    let mut simulation = Simulation::start(config, None)?;
    simulation.inject_fault(Fault::DegradeNetwork(network), 100 * SECOND);
    let mut submissions = Vec::new();
    for index in 0..8000 {
        submissions.push(simulation.submit_order(index % 32, OperatorSet::ALL));
        simulation.run_for(SECOND / 2000)?;
    }
    let mut delayed_count = 0;
    for &submission in &submissions[2000..] {
        simulation.wait_for_receipt(submission, LIVENESS_LIMIT)?;
        let record = simulation.get_record(submission);
        let latency = record.completed_at.unwrap() - record.submitted_at;
        delayed_count += usize::from(latency > DELAY * 15 / 2);
    }
    assert!(delayed_count < 300, "{delayed_count} of 6000 orders took over 7.5 delays");
    Ok(())
}
