use super::*;
use crate::ordering::OrderingMessage;
use crate::ordering::fixture::*;
use crate::wal_writer::WalInput;
use crate::{Effect, ReplicaInput};
use qcx_protocol::testing::append_test_change;
use qcx_sequencer::{Entry, Link, RequestKey, TipStatement};

#[test]
fn vote_waits_for_the_requests_and_then_for_the_record_that_holds_them() {
    let (mut components, mut consensus) = Components::start();
    let request = create_request(1, SECOND);
    let proposal = create_proposal(&PEERS[1..2], &[RequestKey::from(&request)]);
    consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
    assert!(!consensus.try_vote(&mut components.borrow_dependencies()));
    assert!(matches!(consensus.pop_event(), Some(ConsensusEvent::NeedBodies { .. })));
    assert!(consensus.list_body_checks(PEERS[0]).map(|check| check.author).eq([PEERS[1]]));

    components.store.insert_fetched(&mut components.chain, PEERS[1], request, false, START_TIME);
    let dependencies = &mut components.borrow_dependencies();
    assert!(consensus.try_vote(dependencies));
    let [effect] = take_effects(dependencies.env).try_into().unwrap();
    let Effect::Deliver(_, ReplicaInput::Wal(input)) = effect else { panic!("{effect:?}") };
    let WalInput::Append { record, .. } = &input else { panic!("{input:?}") };
    assert_eq!((record.blocks.len(), record.requests.len()), (1, 1));
    consensus.send_durable_statements(dependencies, TestWal::new().sync_record(input));
    assert!(matches!(take_messages(dependencies.env)[..], [(None, OrderingMessage::Vote(_))]));
}

#[test]
fn vote_needs_no_request_that_the_uncommitted_parent_expires() {
    for (expires_at, is_expired) in [(START_TIME - SECOND, true), (START_TIME, false)] {
        let (mut components, mut consensus) = Components::start();
        components.set_time(START_TIME + SECOND / 100);
        let parent = create_proposal(&PEERS, &[]);
        let (author, parent_qc) = (PEERS[1], certify_block(&parent.block));
        let key = RequestKey { expires_at, ..RequestKey::from(&create_request(1, SECOND)) };
        let segment = Segment::new(0, vec![Entry { key, timestamp: START_TIME }], START_TIME, None);
        let tip = create_segment(author, &[]).compute_tip().append_segment(&segment);
        let (signer, mut child) = (create_context(author), create_proposal(&[], &[]));
        let block = Arc::make_mut(&mut child.block);
        (block.view, block.author, block.parent) = (2, author, parent_qc.block());
        block.extensions[author.index()].push(segment.into());
        child.signature =
            signer.sign(&ProposalStatement { group: GROUP, block: block.compute_id() });
        child.tip_signatures[author.index()] =
            Some(signer.sign(&TipStatement { group: GROUP, tip }));
        for proposal in [parent, Proposal { parent_qc, ..child }] {
            consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
        }
        assert_eq!(consensus.try_vote(&mut components.borrow_dependencies()), is_expired);
    }
}

/// A node of release 0.3.0 could not decode the block, and would never catch up.
#[test]
fn block_with_links_gets_no_vote_until_the_venue_seals() {
    let key = RequestKey::from(&create_request(1, SECOND));
    for links in [Vec::new(), vec![Link { entry_index: 0, predecessor: key }]] {
        let (mut components, mut consensus) = Components::start();
        let Components { store, chain, .. } = &mut components;
        store.insert_fetched(chain, PEERS[0], create_request(1, SECOND), false, START_TIME);
        let segment = Segment::new(0, vec![Entry { key, timestamp: START_TIME }], START_TIME, None);
        let segment = segment.with_links(links.clone());
        let tip = qcx_sequencer::LogTip::EMPTY.append_segment(&segment);
        let (signer, mut proposal) = (create_context(PEERS[0]), create_proposal(&[], &[]));
        let block = Arc::make_mut(&mut proposal.block);
        block.extensions[PEERS[0].index()].push(segment.into());
        proposal.signature =
            signer.sign(&ProposalStatement { group: GROUP, block: block.compute_id() });
        proposal.tip_signatures[PEERS[0].index()] =
            Some(signer.sign(&TipStatement { group: GROUP, tip }));
        consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
        assert_eq!(consensus.try_vote(&mut components.borrow_dependencies()), links.is_empty());
    }
}

#[test]
fn leader_that_forges_a_segment_gets_no_vote_and_its_view_ends_at_once() {
    let (mut components, mut consensus) = Components::start();
    let dependencies = &mut components.borrow_dependencies();
    let mut proposal = create_proposal(&PEERS[1..2], &[]);
    proposal.tip_signatures[PEERS[1].index()] = Some(proposal.signature);
    consensus.handle_proposal(dependencies.env, dependencies.health, proposal).unwrap();
    assert!(!consensus.try_vote(dependencies));
    assert_eq!(dependencies.health.pop_faulty_peer(), Some(PEERS[0]));
    dependencies.logs.flush_own_log(dependencies.env, dependencies.health);
    assert_eq!(consensus.safety().state().last_voted_view(), 0);
    consensus.poll_view_timer(dependencies);
    assert_eq!(consensus.safety().state().last_voted_view(), 1);
}

/// A restarted replica delays its first vote for an anchor, so a leader must not be able to forge one.
#[test]
fn proposal_in_the_form_of_an_anchor_counts_as_one_only_with_a_qc() {
    let (Components { env, mut health, .. }, mut consensus) = Components::start();
    let mut proposal = create_proposal(&[], &[]);
    let block = Arc::make_mut(&mut proposal.block);
    block.extensions = std::array::from_fn(|_| vec![Segment::create_anchor(3).into()]);
    let qc = certify_block(block);
    proposal.signature =
        create_context(block.author).sign(&ProposalStatement { group: GROUP, block: qc.block() });
    consensus.handle_proposal(&env, &mut health, proposal).unwrap();
    assert!(!consensus.has_uncommitted_anchor());
    consensus.process_high_qc(&env, &mut health, &qc).unwrap();
    assert!(consensus.has_uncommitted_anchor());
}

#[test]
fn certified_block_commits_only_with_three_order_votes() {
    let (Components { env, mut health, .. }, mut consensus) = Components::start();
    let proposal = create_proposal(&PEERS, &[]);
    let qc = certify_block(&proposal.block);
    consensus.handle_proposal(&env, &mut health, proposal).unwrap();
    consensus.process_high_qc(&env, &mut health, &qc).unwrap();
    for voter in PEERS {
        assert_eq!(consensus.find_commit_path(None), []);
        consensus.record_peer_nonce(voter, 1);
        consensus.handle_order_vote(&env, voter, 0, qc.block(), 1);
    }
    assert_eq!(consensus.find_commit_path(None), [qc.block()]);
}

#[test]
fn retirement_segment_is_required_after_a_change_and_refused_without_one() {
    for (has_changed, has_retirement) in [(true, true), (true, false), (false, true)] {
        let (mut components, mut consensus) = Components::start();
        let (env, mut proposal) = (&mut components.env, create_proposal(&[], &[]));
        if has_changed {
            let mut committees = env.committees().clone();
            append_test_change(&mut committees, PEERS[2]);
            env.submit_committee_changes(committees.changes()).unwrap();
            assert_eq!(env.adopt_committee_changes(), [PEERS[2]]);
        }
        if has_retirement {
            let block = Arc::make_mut(&mut proposal.block);
            block.extensions[PEERS[2].index()].push(Segment::create_retirement().into());
            let statement = ProposalStatement { group: GROUP, block: block.compute_id() };
            proposal.signature = create_context(block.author).sign(&statement);
        }
        consensus.handle_proposal(env, &mut components.health, proposal).unwrap();
        let has_voted = consensus.try_vote(&mut components.borrow_dependencies());
        assert_eq!(has_voted, has_changed == has_retirement);
        assert_eq!(components.health.pop_faulty_peer(), None);
    }
}

/// A restart commits the last block of history without its commit QC. Peers that lack the block
/// need two consecutive certified views, so an idle leader must still propose.
#[test]
fn idle_leader_proposes_until_a_known_qc_commits_its_root() {
    for is_root_proven in [false, true] {
        let (mut components, mut consensus) = Components::start();
        let create_block =
            |view, parent| Block { view, author: PEERS[2], parent, extensions: Default::default() };
        let root = create_block(if is_root_proven { 2 } else { 1 }, BlockId::GENESIS).compute_id();
        let child = create_block(3, root);
        consensus.tree = BlockTree::new(root, [qcx_sequencer::LogTip::EMPTY; OPERATOR_COUNT]);
        let qc = certify_block(&child);
        consensus.tree.insert_block(qc.block(), child.into());
        consensus.record_verified_qc(&components.env, &mut components.health, qc);
        assert_eq!(consensus.pacemaker.leader(), components.env.operator);
        take_effects(&mut components.env);
        consensus.try_propose(&mut components.borrow_dependencies());
        assert_eq!(take_effects(&mut components.env).is_empty(), is_root_proven);
    }
}

fn receive_timeout(components: &mut Components, consensus: &mut Consensus, sender: OperatorId) {
    let statement = TimeoutStatement { epoch: 0, group: GROUP, view: 1, high_qc_view: 0 };
    let timeout = Signed { statement, signature: create_context(sender).sign(&statement) };
    let Components { env, health, .. } = components;
    consensus.handle_timeout(env, health, sender, timeout, &Certificates::genesis(GROUP)).unwrap();
}

#[test]
fn view_ends_at_once_if_one_peer_has_timed_out_and_another_is_down() {
    for is_down in [false, true] {
        let (mut components, mut consensus) = Components::start();
        PEERS.into_iter().for_each(|peer| components.health[peer].record_message(START_TIME));
        let proposal = create_proposal(&PEERS, &[]);
        consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
        receive_timeout(&mut components, &mut consensus, PEERS[1]);
        if is_down {
            components.health[PEERS[2]].record_disconnect();
        }
        consensus.poll_view_timer(&mut components.borrow_dependencies());
        assert_eq!(consensus.view_state.timed_out_at.is_some(), is_down);
    }
}

#[test]
fn replica_that_timed_out_long_before_its_peers_adopts_the_longest_timeout() {
    for wait in [450, 600, 200].map(Duration::from_millis) {
        let (mut components, mut consensus) = Components::start();
        consensus.view_state.first_timed_out_at = Some(START_TIME);
        components.set_time(START_TIME + wait);
        PEERS.into_iter().for_each(|peer| receive_timeout(&mut components, &mut consensus, peer));
        let timeout = consensus.get_view_timeout(&components.env, &components.health);
        assert_eq!(timeout, SECOND / 2, "{wait:?}");
    }
}

#[test]
fn view_timeout_exceeds_500_ms_only_while_two_peers_are_persistently_slow() {
    // Each probe's send time and round trip, in milliseconds.
    let slow_probes = [(0, 1100), (2100, 1100)];
    let outage_probes = [(0, 9000), (3000, 6000), (6000, 3000)];
    let recovered_probes = [(0, 1100), (2100, 1100), (3200, 1)];
    for (peer_count, probes, expected_ms) in [
        (2, &slow_probes[..], 1650),
        (1, &slow_probes, 500),
        (3, &outage_probes, 500),
        (3, &recovered_probes, 500),
    ] {
        let (mut components, mut consensus) = Components::start();
        consensus.network_delay = SECOND;
        for &peer in &PEERS[..peer_count] {
            for &(sent_at_ms, round_trip_ms) in probes {
                let sent_at = START_TIME + Duration::from_millis(sent_at_ms);
                let now = sent_at + Duration::from_millis(round_trip_ms);
                let lane = crate::stage::Lane::Consensus;
                components.health[peer].probes.record_reply(lane, sent_at, now);
            }
        }
        let timeout = consensus.get_view_timeout(&components.env, &components.health);
        assert_eq!(timeout.as_millis(), expected_ms, "{peer_count} peers, {probes:?}");
    }
}

#[test]
fn replica_without_requests_raises_its_watermark_after_a_failed_view() {
    let (mut components, mut consensus) = Components::start();
    components.set_time(START_TIME + SECOND);
    PEERS.into_iter().for_each(|peer| receive_timeout(&mut components, &mut consensus, peer));
    consensus.poll_stall(&mut components.borrow_dependencies());
    let Components { env, health, chain, logs, .. } = &mut components;
    logs.poll(env, health, chain);
    assert_eq!(logs.own_log().watermark(), START_TIME + SECOND);
}
