use super::*;
use crate::ordering::fixture::*;

fn create_pacemaker() -> Pacemaker {
    Pacemaker::new(GROUP, OperatorId::ALL[0], Certificates::genesis(GROUP))
}

/// Returns rules that have tried to resume from `voting`, after answers from `peers`.
fn start_rules(
    voting: Option<VotingState>,
    peers: &[OperatorId],
    lost_peer: Option<OperatorId>,
) -> SafetyRules {
    let mut rules = SafetyRules::new(create_context(OperatorId::ALL[0]), 0, lost_peer);
    rules.restore_state(0, voting);
    let committees = rules.context.committees.get_chain();
    for &peer in peers {
        assert!(!rules.record_answer(committees.latest(), peer, &create_heartbeat()));
    }
    rules.try_resume_voting(&create_pacemaker(), 0, true);
    rules
}

fn start_voting_rules() -> SafetyRules {
    start_rules(Some(VotingState::default()), &PEERS[..2], None)
}

fn sync_header(wal: &mut TestWal, header: RecordHeader) -> SyncedSequence {
    wal.sync_record(header.into_input(create_first_record()))
}

fn create_first_qc() -> QuorumCertificate {
    certify_block(&create_proposal(&[], &[]).block)
}

#[test]
fn vote_is_signed_only_after_its_own_record_is_synced() {
    let (mut rules, mut wal) = (start_voting_rules(), TestWal::new());
    let earlier_header = rules.begin_record(1);
    let header = rules.record_vote(create_first_qc().statement, None).unwrap();
    assert_eq!(header.voting.unwrap().safety.last_voted_view(), 1);
    assert!(rules.sign_durable_statement(sync_header(&mut wal, earlier_header)).is_none());
    let message = rules.sign_durable_statement(sync_header(&mut wal, header));
    assert!(matches!(message, Some(OrderingMessage::Vote(_))));
}

#[test]
fn timeout_is_retransmitted_only_once_it_is_durable() {
    let (mut rules, pacemaker) = (start_voting_rules(), create_pacemaker());
    let Ok(TimeoutAction::Persist(header)) = rules.record_timeout(&pacemaker, 0) else { panic!() };
    assert!(matches!(rules.record_timeout(&pacemaker, 0), Ok(TimeoutAction::Persist(_))));
    rules.sign_durable_statement(sync_header(&mut TestWal::new(), header)).unwrap();
    assert!(matches!(rules.record_timeout(&pacemaker, 0), Ok(TimeoutAction::Retransmit(_))));
}

#[test]
fn reserved_view_gets_one_proposal_permit_even_across_a_restart() {
    let mut rules = start_voting_rules();
    let header = rules.reserve_proposal_view(1).unwrap();
    assert!(start_rules(header.voting, &PEERS, None).may_have_proposed(1));
    assert!(rules.acquire_proposal_permit(1).is_none());
    rules.sign_durable_statement(sync_header(&mut TestWal::new(), header));
    assert!(rules.acquire_proposal_permit(1).is_some());
    assert!(rules.acquire_proposal_permit(1).is_none());
}

#[test]
fn empty_disk_votes_neither_at_once_nor_in_the_skipped_views() {
    let rules = start_rules(None, &PEERS, None);
    assert_eq!((rules.is_voting(), rules.get_rejoin_view()), (false, Some(3)));
    let (mut rules, qc) = (start_rules(None, &PEERS[..2], Some(PEERS[2])), create_first_qc());
    let expected = Some(SafetyError::ViewSkipped { view: 1, last_skipped_view: 2 });
    assert_eq!(rules.record_vote(qc.statement, None).err(), expected);
    assert_eq!(rules.record_order_vote(&qc, 2).err(), expected);
    assert!(rules.is_voting() && rules.may_have_proposed(2));
}

#[test]
fn proof_of_a_rollback_discards_the_unsynced_vote() {
    let (mut rules, mut statement) = (start_voting_rules(), create_first_qc().statement);
    let header = rules.record_vote(statement, None).unwrap();
    let (mut heartbeat, committees) = (create_heartbeat(), rules.context.committees.get_chain());
    statement.block.view = 2;
    heartbeat.recipient_statements.vote = Some(rules.sign_statement(statement));
    assert!(rules.record_answer(committees.latest(), PEERS[2], &heartbeat));
    assert!(rules.sign_durable_statement(sync_header(&mut TestWal::new(), header)).is_none());
    assert!(rules.begin_record(1).voting.is_none());
}

#[test]
fn order_vote_of_a_restarted_peer_does_not_count() {
    let (mut rules, block) = (start_voting_rules(), create_first_qc().block());
    let committees = rules.context.committees.get_chain();
    assert!(PEERS.into_iter().all(|peer| rules.record_peer_nonce(peer, 1)));
    rules.count_order_vote(&committees, PEERS[0], 0, block, 1);
    assert!(rules.record_peer_nonce(PEERS[0], 7));
    // The third vote is a delayed copy of the one before the restart.
    for (index, nonce, expected) in [(1, 1, None), (2, 1, None), (0, 1, None), (0, 7, Some(block))]
    {
        rules.count_order_vote(&committees, PEERS[index], 0, block, nonce);
        assert_eq!(rules.ordered_block(), expected);
    }
}

/// The survivors know only genesis, so the replica may have voted in view 2 and then sent an
/// optimistic proposal for view 3.
#[test]
fn empty_disk_does_not_repeat_an_optimistic_proposal_after_the_skipped_views() {
    let rules = start_rules(None, &PEERS[..2], Some(PEERS[2]));
    assert_eq!([3, 4].map(|view| rules.may_have_proposed(view)), [true, false]);
}

#[test]
fn record_of_a_rejoining_replica_reserves_no_proposal_view() {
    let mut rules = SafetyRules::new(create_context(OperatorId::ALL[0]), 0, None);
    rules.restore_state(0, None);
    let synced =
        TestWal::new().sync_record(rules.begin_record(4).into_input(create_first_record()));
    assert!(rules.sign_durable_statement(synced).is_none());
    rules.phase = Phase::Voting;
    assert!(rules.acquire_proposal_permit(4).is_none());
}
