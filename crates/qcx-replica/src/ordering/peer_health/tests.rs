use super::*;
use crate::ordering::fixture::*;
use crate::ordering::{Ordering, OrderingInput, OrderingMessage};
use crate::wal_writer::WalInput;
use crate::{Effect, ReplicaInput, Stage};

#[test]
fn complaint_prefers_a_dead_peer_then_a_slow_one_then_one_over_its_quota() {
    let (Components { env, mut health, .. }, _) = Components::start();
    assert_eq!(health.select_complaint(&env), None);
    health[PEERS[0]].set_over_quota(true);
    assert_eq!(health.select_complaint(&env), Some(PEERS[0]));
    health.start_complaint(PEERS[1], env.now);
    assert_eq!(health.select_complaint(&env), Some(PEERS[1]));
    health[PEERS[2]].record_disconnect();
    assert_eq!(health.select_complaint(&env), Some(PEERS[2]));
}

#[test]
fn fault_is_reported_once_and_does_not_pass_to_a_successor() {
    let (Components { env, mut health, .. }, _) = Components::start();
    health.record_fault(&env, PEERS[0], &PeerError::RetiredEpoch(0));
    health.record_fault(&env, PEERS[1], &PeerError::Malformed("test"));
    assert_eq!(PEERS.map(|peer| health[peer].is_ignored(env.now)), [false, true, false]);
    assert_eq!([(); 2].map(|()| health.pop_faulty_peer()), [Some(PEERS[1]), None]);
    health.reset_seat(PEERS[1]);
    assert!(!health[PEERS[1]].is_ignored(env.now));
    assert_eq!(health.reputation().get_complaint(env.operator, env.now), None);
}

#[test]
fn evidence_is_written_at_once_and_only_once() {
    let (context, snapshot) = (create_context(OperatorId::ALL[0]), Default::default());
    let records = vec![(0, create_first_record())];
    let mut stage = Ordering::new(context, Default::default(), snapshot, records, [0; 32]);
    let mut outbox = Vec::new();
    for number in 1..=3 {
        let segment = create_segment(PEERS[0], &[(&create_request(number, SECOND)).into()]);
        let input = OrderingInput::Peer(PEERS[0], OrderingMessage::Segment(segment.into()));
        stage.handle(input, START_TIME, &mut outbox);
    }
    let evidence_counts = outbox.iter().filter_map(|effect| match effect {
        Effect::Deliver(_, ReplicaInput::Wal(WalInput::Append { record, .. })) => {
            Some(record.evidence.len())
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(evidence_counts), [1]);
}
