use super::*;
use crate::ordering::fixture::*;
use crate::verification::{VerificationInput, select_verifiers};
use crate::{Effect, ReplicaInput};

#[test]
fn repeated_request_is_logged_and_written_once() {
    let (Components { env, health, mut chain, mut store, .. }, _) = Components::start();
    let request = create_request(1, SECOND);
    let keys =
        [(); 2].map(|()| store.insert_admitted(&env, &health, &mut chain, request.clone(), false));
    assert_eq!(keys, [Some(RequestKey::from(&request).into()), None]);
    assert_eq!(store.take_unwritten_requests(1).len(), 1);
    assert_eq!((store.request_count(), store.find_min_wal_sequence()), (1, 1));
    store.remove_expired_requests(START_TIME + 2 * SECOND);
    assert_eq!((store.request_count(), store.find_min_wal_sequence()), (0, 2));
}

#[test]
fn pooled_and_held_requests_do_not_retain_the_buffer_of_dropped_ones() {
    let (Components { env, health, mut chain, mut store, .. }, _) = Components::start();
    let [repeated, new, held] = [(1, SECOND), (2, SECOND), (3, 200 * SECOND)]
        .map(|(number, lifetime)| create_request(number, lifetime));
    store.insert_admitted(&env, &health, &mut chain, repeated.clone(), false);
    let previous_count = store.count_unwritten_requests();
    let requests = [vec![repeated; 30], vec![new.clone(), held.clone()]].concat();
    for request in qcx_protocol::testing::share_buffer(&requests) {
        store.insert_admitted(&env, &health, &mut chain, request, false);
    }
    store.compact_new_requests(previous_count);
    assert_eq!(store.get_request(&(&new).into()).unwrap().memory_size(), new.memory_size());
    for peer in PEERS {
        _ = store.record_peer_clock(chain.sequencer(), peer, env.now + 100 * SECOND, env.now);
    }
    assert_eq!(store.take_held_requests(env.now)[0].memory_size(), held.memory_size());
}

#[test]
fn distant_expiry_waits_for_the_clocks_of_two_current_keys() {
    let (Components { env, health, mut chain, mut store, .. }, _) = Components::start();
    assert_eq!(
        store.insert_admitted(&env, &health, &mut chain, create_request(1, 200 * SECOND), false),
        None
    );
    for (peer, expected_count) in PEERS.into_iter().zip([0, 0, 1]) {
        assert!(!store.record_peer_clock(chain.sequencer(), peer, env.now + 100 * SECOND, env.now));
        assert_eq!(store.take_held_requests(env.now).len(), expected_count);
        store.reset_seat(PEERS[0]);
    }
}

#[test]
fn fetched_request_is_available_at_once_and_loggable_only_if_valid() {
    for is_valid in [false, true] {
        let (Components { mut env, mut chain, mut store, .. }, _) = Components::start();
        let request = create_request(1, SECOND);
        store.insert_fetched(&mut chain, PEERS[0], request.clone(), false, env.now);
        assert!(store.is_available(chain.sequencer(), &RequestKey::from(&request)));
        store.poll(&mut env, &chain);
        let Some(Effect::Deliver(
            _,
            ReplicaInput::Verification(VerificationInput::Relayed(mut relayed)),
        )) = take_effects(&mut env).pop()
        else {
            panic!()
        };
        let result = store.apply_verdict((relayed.remove(0), is_valid), env.now);
        assert_eq!(result.err(), (!is_valid).then_some(PEERS[0]));
        assert_eq!(store.request_count(), usize::from(is_valid));
    }
}

#[test]
fn old_request_releases_its_wal_record_once_its_copy_is_durable() {
    let (mut store, requests) = (RequestStore::default(), [create_request(1, 3600 * SECOND)]);
    store.restore_requests(0, &requests);
    for sequence in 1..=MAX_RETAINED_RECORDS {
        store.rewrite_old_requests(Timestamp(sequence));
        assert!(store.take_unwritten_requests(sequence).is_empty());
    }
    let new_sequence = MAX_RETAINED_RECORDS + 1;
    store.rewrite_old_requests(Timestamp(new_sequence));
    assert_eq!(store.take_unwritten_requests(new_sequence), requests);
    for (synced_sequence, expected) in [(new_sequence - 1, 0), (new_sequence, new_sequence)] {
        store.record_sync(synced_sequence);
        assert_eq!(store.find_min_wal_sequence(), expected);
    }
}

#[test]
fn request_of_a_long_stall_is_written_once() {
    let mut store = RequestStore::default();
    store.restore_requests(0, &[create_request(1, SECOND)]);
    for sequence in 1..=3 * MAX_RETAINED_RECORDS {
        store.rewrite_old_requests(START_TIME);
        assert!(store.take_unwritten_requests(sequence).is_empty(), "record {sequence}");
    }
}

/// Admits `request_count` requests that this replica verifies, in a round of 2.5 ms. Returns the sizes
/// of the batches that start at once, with a segment `segment_delay` after a vote, and with the next vote.
fn list_batch_sizes(
    request_count: u64,
    verification_time: Duration,
    segment_delay: Duration,
) -> [Vec<usize>; 3] {
    let (Components { mut env, health, mut chain, mut store, .. }, _) = Components::start();
    env.config.verification_time = verification_time;
    env.pacing.set_active_group_count(2);
    env.begin_poll(env.now);
    store.flush_verification_queue(&mut env);
    let take_batch_sizes = |env: &mut Environment| {
        Vec::from_iter(take_effects(env).into_iter().filter_map(|effect| match effect {
            Effect::Deliver(_, ReplicaInput::Verification(VerificationInput::Attest(batch))) => {
                Some(batch.requests.len())
            }
            _ => None,
        }))
    };
    let operator = env.operator;
    let mut requests = (0..)
        .map(|number| create_request(number, SECOND))
        .filter(|request| select_verifiers(request, |_| true).any(|id| id == operator));
    let mut admit_request = |env: &Environment, store: &mut RequestStore| {
        store.insert_admitted(env, &health, &mut chain, requests.next().unwrap(), false);
    };
    (0..request_count).for_each(|_| admit_request(&env, &mut store));
    let poll_queue = |env: &mut Environment, store: &mut RequestStore| {
        store.verification_queue.poll(env, store.pool.request_count());
        take_batch_sizes(env)
    };
    let immediate_sizes = poll_queue(&mut env, &mut store);
    env.begin_poll(env.now + segment_delay);
    env.pacing.record_seal(env.now);
    let segment_sizes = poll_queue(&mut env, &mut store);
    admit_request(&env, &mut store);
    store.flush_verification_queue(&mut env);
    [immediate_sizes, segment_sizes, take_batch_sizes(&mut env)]
}

#[test]
fn full_verification_batches_start_at_once_and_a_segment_or_vote_starts_the_remainder() {
    let sizes = list_batch_sizes(20, Duration::from_micros(100), Duration::ZERO);
    assert_eq!(sizes, [vec![8, 8], vec![4], vec![1]]);
}

#[test]
fn backlog_enlarges_the_verification_batches_and_the_remainder_waits_briefly_for_a_vote() {
    let list_sizes = |request_count, segment_delay_ms| {
        list_batch_sizes(
            request_count,
            Duration::from_micros(5),
            Duration::from_millis(segment_delay_ms),
        )
    };
    assert_eq!(list_sizes(1000, 7), [vec![480; 2], vec![], vec![41]]);
    assert_eq!(list_sizes(1000, 8), [vec![480; 2], vec![40], vec![1]]);
    assert_eq!(list_sizes(4000, 7), [vec![1600; 2], vec![], vec![801]]);
}

#[test]
fn pool_is_scanned_only_once_a_request_has_expired() {
    let (Components { env, health, mut chain, mut store, .. }, _) = Components::start();
    for number in 1..=100 {
        let request = create_request(number, number as u32 * SECOND);
        store.insert_admitted(&env, &health, &mut chain, request, false);
        store.take_unwritten_requests(number);
    }
    // A scan rebuilds the pool's index.
    let allocations = allocation_counter::measure(|| store.remove_expired_requests(START_TIME));
    assert_eq!((allocations.count_total, store.request_count()), (0, 100));
    store.remove_expired_requests(START_TIME + 40 * SECOND + SECOND / 2);
    store.remove_requests(&[(&create_request(41, 41 * SECOND)).into()]);
    assert_eq!((store.request_count(), store.find_min_wal_sequence()), (59, 42));
    let has_expiry_before = |time| store.has_expiry_in(START_TIME..START_TIME + time);
    assert!(!has_expiry_before(41 * SECOND + SECOND / 2) && has_expiry_before(43 * SECOND));
}

/// Returns how many bytes of large requests the store takes from `account`.
fn fill_account_limit(components: &mut Components, account: u64) -> usize {
    fill_sender_limit(components, account, SenderKind::Account)
}

fn fill_sender_limit(components: &mut Components, account: u64, sender: SenderKind) -> usize {
    let Components { env, health, chain, store, .. } = components;
    let mut byte_count = 0;
    loop {
        let request = create_large_request(account, ((sender as u64) << 32) + byte_count as u64);
        if store.exceeds_account_limit(&request, sender) {
            return byte_count;
        }
        byte_count += request.as_bytes().len();
        let logged = store.insert_admitted(env, health, chain, request.clone(), false).unwrap();
        store.charge_account(&logged, sender);
        assert!(
            !store.exceeds_account_limit(&request, sender),
            "a repeated request takes no memory"
        );
    }
}

#[test]
fn large_requests_of_few_accounts_neither_fill_the_pool_nor_exclude_others() {
    let mut components = Components::start().0;
    let kibibytes = [0, 1, 2, 3].map(|account| fill_account_limit(&mut components, account) >> 10);
    let ranges = [4096..5200, 4000..5200, 256..330, 256..330];
    assert!(ranges.iter().zip(&kibibytes).all(|(range, it)| range.contains(it)), "{kibibytes:?}");
    assert!(
        !components.store.exceeds_account_limit(&create_request(1, SECOND), SenderKind::Account)
    );
    components.store.remove_expired_requests(START_TIME + 2 * SECOND);
    assert_eq!(fill_account_limit(&mut components, 3) >> 10, kibibytes[0]);
}

#[test]
fn large_requests_of_other_senders_do_not_count_against_the_account_that_they_name() {
    for (sender, has_shared_limit) in [(SenderKind::Anonymous, true), (SenderKind::Approved, false)]
    {
        let mut components = Components::start().0;
        assert!(fill_sender_limit(&mut components, 0, sender) >= 4 << 20);
        assert!(fill_account_limit(&mut components, 0) >= 4_000 << 10, "{sender:?}");
        assert_eq!(fill_sender_limit(&mut components, 1, sender) == 0, has_shared_limit);
    }
}

/// If the account sends each node other requests, a replica must fetch three times these bytes.
#[test]
#[should_panic(expected = "the account's small requests have no limit")]
fn small_requests_of_one_account_pass_its_limit_in_bytes() {
    let Components { env, health, mut chain, mut store, .. } = Components::start().0;
    let mut template =
        qcx_protocol::request::Request::clone(&create_large_request(0, 0).decode_part(0));
    let key = qcx_protocol::testing::derive_test_key("account", 0);
    template.events.truncate(16);
    let mut byte_count = 0;
    while byte_count < 5 << 20 {
        template.expires_at = template.expires_at + Duration::from_nanos(1);
        let request =
            SignedRequest::sign(template.clone(), &qcx_protocol::Digest::ZERO, &key).unwrap();
        if store.exceeds_account_limit(&request, SenderKind::Account) {
            return;
        }
        byte_count += request.as_bytes().len();
        let logged = store.insert_admitted(&env, &health, &mut chain, request, false).unwrap();
        store.charge_account(&logged, SenderKind::Account);
    }
    panic!("the account's small requests have no limit");
}
