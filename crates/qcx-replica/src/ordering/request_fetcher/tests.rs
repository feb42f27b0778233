use super::*;
use crate::ordering::fixture::*;
use crate::stage::Lane;
use crate::verification::VerificationInput;
use crate::{Effect, ReplicaInput};
use qcx_protocol::Digest;
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::rules::RulesNumber;
use qcx_protocol::testing::derive_test_key;
use qcx_sequencer::{Link, MAX_EXTENSION_ENTRIES, Sequencer};

#[test]
fn fetch_is_repeated_only_after_a_probe_and_accepts_only_requested_bodies() {
    let (mut components, mut consensus) = Components::start();
    let mut fetcher = RequestFetcher::default();
    let requests = [1, 2].map(|number| create_request(number, SECOND));
    let keys = requests.each_ref().map(RequestKey::from);
    let signed = create_segment(PEERS[0], &keys[..1]);
    let Components { env, health, logs, .. } = &mut components;
    let fetch_at = fetcher.compute_fetch_time(env, health, &signed.segment);
    fetcher.schedule_scan(fetch_at);
    logs.insert_segment(env, health, PEERS[0], signed, fetch_at);
    for (seconds, has_probe_reply, expected_count) in
        [(0, false, 0), (1, false, 1), (2, false, 0), (3, true, 1)]
    {
        components.set_time(START_TIME + seconds * SECOND);
        if has_probe_reply {
            components.health[PEERS[0]].probes.record_reply(
                Lane::Consensus,
                Timestamp::MAX,
                components.env.now,
            );
        }
        fetcher.poll(&mut components.borrow_dependencies(), &mut consensus);
        assert_eq!(take_messages(&mut components.env).len(), expected_count, "{seconds} s");
    }
    let Components { env, chain, store, .. } = &mut components;
    fetcher.handle_reply(env, chain, store, &consensus, PEERS[0], requests.into()).unwrap();
    assert_eq!(keys.map(|key| store.get_request(&key).is_some()), [true, false]);
}

/// An honest voter that received an oversized fetch would ignore its honest sender.
#[test]
fn largest_proposed_segment_causes_a_valid_fetch() {
    let (mut components, mut consensus) = Components::start();
    let mut fetcher = RequestFetcher::default();
    let keys = Vec::from_iter(
        (0..MAX_EXTENSION_ENTRIES as u64)
            .map(|index| RequestKey { digest: Digest::ZERO, expires_at: Timestamp(index) }),
    );
    let proposal = create_proposal(&PEERS[..1], &keys);
    consensus.handle_proposal(&components.env, &mut components.health, proposal).unwrap();
    assert!(!consensus.try_vote(&mut components.borrow_dependencies()));
    fetcher.schedule_scan(START_TIME);
    components.set_time(START_TIME + SECOND);
    fetcher.poll(&mut components.borrow_dependencies(), &mut consensus);
    let [(_, fetch)] = take_messages(&mut components.env).try_into().unwrap();
    fetch.validate(components.env.operator).unwrap();
}

#[test]
fn proposal_beyond_its_allowance_is_refused_unless_the_group_needs_its_leader() {
    for (request_count, is_peer_down, expected) in
        [(500, false, true), (600, false, false), (600, true, true)]
    {
        let (mut components, mut consensus) = Components::start();
        let keys = Vec::from_iter((0..request_count).map(|index| RequestKey {
            digest: Digest::ZERO,
            expires_at: START_TIME + SECOND + Duration::from_nanos(index),
        }));
        let mut signed = create_segment(PEERS[0], &keys);
        let size = qcx_protocol::codec::decode(&qcx_protocol::codec::encode(&256u16)).unwrap();
        signed.request_sizes = vec![size; keys.len()];
        let Components { env, health, logs, .. } = &mut components;
        logs.insert_segment(env, health, PEERS[0], signed, START_TIME);
        if is_peer_down {
            health[PEERS[1]].record_disconnect();
        }
        consensus.handle_proposal(env, health, create_proposal(&PEERS[..1], &keys)).unwrap();
        assert!(!consensus.try_vote(&mut components.borrow_dependencies()));
        let mut fetcher = RequestFetcher::default();
        fetcher.schedule_scan(START_TIME);
        fetcher.poll(&mut components.borrow_dependencies(), &mut consensus);
        assert_eq!(consensus.has_candidate(PEERS[0]), expected, "{request_count} requests");
    }
}

/// A log can add a link to a request that it already holds, and so postpone one that was due.
#[test]
fn request_that_waits_for_its_predecessor_does_not_suspend_the_quota() {
    let [predecessor, key] = [1, 2].map(|number| RequestKey::from(&create_request(number, SECOND)));
    let timeout = Duration::from_millis(40);
    for (link_flags, expected) in
        [([false, false], true), ([true, true], false), ([false, true], false)]
    {
        let (mut components, mut fetcher) = (Components::start().0, RequestFetcher::default());
        let mut sequencer = Sequencer::default();
        fetcher.charge_invalid_signature(PEERS[0], START_TIME);
        for (has_link, delay) in link_flags.into_iter().zip([Duration::ZERO, 2 * timeout]) {
            let links = Vec::from_iter(has_link.then_some(Link { entry_index: 0, predecessor }));
            let entries = vec![Entry { key, timestamp: START_TIME }];
            let segment = Segment::new(0, entries, START_TIME - SECOND, None).with_links(links);
            PEERS.into_iter().for_each(|author| sequencer.apply_segment(author, &segment));
            assert_eq!(sequencer.sequence_requests(), []);
            components.set_time(START_TIME + delay);
            let dependencies =
                Dependencies { sequencer: &sequencer, ..components.borrow_dependencies() };
            fetcher.update_quota_suspension(&dependencies, timeout);
        }
        assert_eq!(fetcher.is_quota_suspended, expected, "{link_flags:?}");
    }
}

/// An excluded replica runs this with each heartbeat.
#[test]
fn search_for_unshared_requests_allocates_nothing_for_the_peers_backlog() {
    let (mut components, mut consensus) = Components::start();
    let Components { env, health, chain, store, logs } = &mut components;
    let [shared, unshared] = [1, 2].map(|number| create_request(number, SECOND));
    for request in [&shared, &unshared] {
        let logged = store.insert_admitted(env, health, chain, request.clone(), false).unwrap();
        logs.append_entry(logged, env.now);
    }
    logs.flush_own_log(env, health);
    let create_key = |index| RequestKey { digest: Digest::ZERO, expires_at: Timestamp(index) };
    for index in 0..128 {
        let keys = (index * 4096..).map(create_key).take(4095);
        let keys = Vec::from_iter(keys.chain((index == 127).then(|| (&shared).into())));
        let mut signed = create_segment(PEERS[0], &keys);
        signed.parent.segment_count = index;
        for peer in PEERS {
            logs.insert_segment(env, health, peer, signed.clone(), START_TIME);
        }
    }
    let mut qc = certify_block(&create_proposal(&[], &[]).block);
    qc.statement.excluded = Some(env.operator);
    consensus.record_verified_qc(env, health, qc);
    components.set_time(START_TIME + SECOND);
    take_effects(&mut components.env);
    let allocations = allocation_counter::measure(|| {
        let dependencies = &mut components.borrow_dependencies();
        Forwarder::default().verify_unshared_requests(dependencies, &consensus);
    });
    assert!(allocations.bytes_total < 10_000, "{allocations:?}");
    let [Effect::Deliver(_, ReplicaInput::Verification(VerificationInput::Relayed(requests)))] =
        &take_effects(&mut components.env)[..]
    else {
        panic!("it has verified nothing");
    };
    assert!(requests.iter().map(|relayed| relayed.request.digest()).eq([unshared.digest()]));
}

#[test]
fn log_of_many_small_segments_is_scanned_rarely() {
    let (mut components, mut consensus) = Components::start();
    let mut signed = create_segment(PEERS[0], &[(&create_request(1, SECOND)).into()]);
    for index in 0..4000 {
        let Components { env, health, logs, .. } = &mut components;
        signed.parent.segment_count = index;
        logs.insert_segment(env, health, PEERS[0], signed.clone(), START_TIME + SECOND);
    }
    let (mut fetcher, mut scan_times) = (RequestFetcher::default(), Vec::new());
    for index in 0..40 {
        components.set_time(START_TIME + index * SCAN_INTERVAL);
        fetcher.schedule_scan(components.env.now);
        fetcher.poll(&mut components.borrow_dependencies(), &mut consensus);
        scan_times.push(fetcher.log_scan_times[PEERS[0].index()]);
    }
    scan_times.dedup();
    assert_eq!(scan_times.len(), 3);
    assert_eq!(fetcher.log_scan_times[PEERS[1].index()], Timestamp::ZERO);
}

/// A frontend of release 0.4.0 admits this request without valid approvals. A log commits only up to
/// its first entry whose request the peers do not hold.
#[test]
#[should_panic(expected = "the log is stalled at the activation")]
fn activation_of_a_later_version_stalls_the_only_log_that_holds_it() {
    let (mut components, mut consensus) = Components::start();
    let mut request = Request::clone(&create_request(1, SECOND).decode_part(0));
    let version = RulesNumber(RulesVersion::LATEST.to_number() + 1);
    request.events[0].action = Action::ActivateRules { version };
    let Request { shard, account, expires_at, .. } = request;
    let statement = ApprovalStatement { shard, account, events: &request.events, expires_at };
    let key = derive_test_key("account", 0);
    request.approvals = vec![statement.sign(&Digest::ZERO, &key)];
    let request = SignedRequest::sign(request, &Digest::ZERO, &key).unwrap();
    let (key, mut fetcher) = (RequestKey::from(&request), RequestFetcher::default());
    let Components { env, health, logs, .. } = &mut components;
    logs.insert_segment(env, health, PEERS[0], create_segment(PEERS[0], &[key]), START_TIME);
    fetcher.schedule_scan(START_TIME);
    fetcher.poll(&mut components.borrow_dependencies(), &mut consensus);
    assert!(fetcher.fetches.contains_key(&key));
    let Components { env, chain, store, .. } = &mut components;
    fetcher.handle_reply(env, chain, store, &consensus, PEERS[0], vec![request]).unwrap();
    assert!(store.get_request(&key).is_some(), "the log is stalled at the activation");
}
