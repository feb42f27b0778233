use super::*;
use crate::ordering::fixture::*;
use crate::ordering::{Heartbeat, Ordering, OrderingInput};
use crate::{Effect, PeerMessage, Stage};

#[test]
fn log_clock_follows_two_current_keys_and_never_goes_back() {
    let (Components { chain, mut logs, .. }, _) = Components::start();
    for (peer, expected) in PEERS.into_iter().zip([Duration::ZERO, Duration::ZERO, SECOND]) {
        logs.record_peer_clock(chain.sequencer(), peer, START_TIME + SECOND, START_TIME);
        assert_eq!(logs.clock_offset(), expected.into());
        logs.reset_seat(PEERS[0]);
    }
    logs.record_peer_clock(chain.sequencer(), PEERS[1], START_TIME, START_TIME);
    assert_eq!(logs.clock_offset(), SECOND.into());
}

#[test]
fn second_segment_waits_for_the_interval_or_a_flush() {
    let (Components { mut env, health, chain, mut logs, .. }, _) = Components::start();
    for (number, expected_count) in [(1, 1), (2, 0)] {
        logs.append_entry(RequestKey::from(&create_request(number, SECOND)).into(), env.now);
        logs.poll(&mut env, &health, &chain);
        assert_eq!(take_messages(&mut env).len(), expected_count);
    }
    assert_eq!(env.next_poll_at() - env.now, Duration::from_micros(env.config.segment_interval_us));
    logs.flush_own_log(&mut env, &health);
    assert!(matches!(take_messages(&mut env)[..], [(None, OrderingMessage::Segment(_))]));
}

#[test]
fn backoff_of_a_stalled_log_delays_only_small_segments() {
    for (entry_count, expected_count) in [(1, 0), (LARGE_SEGMENT_ENTRIES, 1)] {
        let (mut components, _) = Components::start();
        let entry = RequestKey::from(&create_request(1, SECOND)).into();
        let segment_counts = [(0, 1), (1000, 1), (1002, entry_count)].map(|(time_ms, count)| {
            components.set_time(START_TIME + Duration::from_millis(time_ms));
            let Components { env, health, chain, logs, .. } = &mut components;
            (0..count).for_each(|_| logs.append_entry(entry, env.now));
            logs.poll(env, health, chain);
            take_messages(env).len()
        });
        assert_eq!(segment_counts, [1, 1, expected_count]);
    }
}

#[test]
fn two_segments_at_one_index_are_evidence() {
    let (Components { env, mut health, mut logs, .. }, _) = Components::start();
    for keys in [&[][..], &[RequestKey::from(&create_request(1, SECOND))]] {
        logs.insert_segment(&env, &mut health, PEERS[0], create_segment(PEERS[0], keys), env.now);
        assert_eq!(health.evidence().len(), keys.len());
    }
}

/// After a restart with an earlier wall clock, a block can commit before any peer's clock arrives.
#[test]
fn log_clock_rises_to_the_horizon_of_a_committed_block() {
    let (Components { env, mut logs, .. }, _) = Components::start();
    assert!(!logs.commit_cut(&env, &[LogTip::EMPTY; OPERATOR_COUNT], START_TIME + SECOND, false));
    assert!(logs.clock_offset() >= SECOND.into());
}

#[test]
fn requested_segment_is_sealed_when_the_log_clock_is_ahead() {
    let (context, records) = (create_context(OperatorId::ALL[0]), vec![(0, create_first_record())]);
    let mut stage =
        Ordering::new(context, Default::default(), Default::default(), records, [0; 32]);
    let mut now = START_TIME;
    let mut send_input = |input| {
        let mut outbox = Vec::new();
        now = now + Duration::from_millis(5);
        stage.handle(input, now, &mut outbox);
        stage.handle(OrderingInput::IntakeWatermark(now), now, &mut outbox);
        stage.poll(now, &mut outbox);
        Vec::from_iter(outbox.into_iter().filter_map(|effect| match effect {
            Effect::Broadcast(_, PeerMessage::Ordering(message))
            | Effect::SendToPeer(.., PeerMessage::Ordering(message)) => Some(message),
            _ => None,
        }))
    };
    let messages = send_input(OrderingInput::MoveTime(START_TIME + 3600 * SECOND));
    let OrderingMessage::Heartbeat(own_heartbeat) = &messages[0] else { panic!("{messages:?}") };
    send_input(OrderingInput::LocalChain(Vec::new()));
    for peer in PEERS {
        let heartbeat =
            Heartbeat { recipient_nonce: Some(own_heartbeat.nonce), ..create_heartbeat() };
        send_input(OrderingInput::Peer(peer, OrderingMessage::Heartbeat(heartbeat.into())));
    }
    for _ in 0..2 {
        let messages = send_input(OrderingInput::RequestSegment);
        assert!(messages.iter().any(|message| matches!(message, OrderingMessage::Segment(_))));
    }
}

#[test]
fn partitioned_log_abandons_a_backlog_of_expired_entries() {
    for (segment_size, expected) in [(MAX_SEGMENT_ENTRIES / 4, 4), (MAX_SEGMENT_ENTRIES, 1)] {
        let (mut components, _) = Components::start();
        let Components { env, health, logs, .. } = &mut components;
        let entry = RequestKey::from(&create_request(1, SECOND)).into();
        for _ in 0..4 {
            (0..segment_size).for_each(|_| logs.append_entry(entry, env.now));
            logs.flush_own_log(env, health);
        }
        components.set_time(START_TIME + 6 * SECOND);
        let Components { env, health, logs, .. } = &mut components;
        logs.remove_expired_entries(env, health, env.now, || (Vec::new(), 2));
        let segments = logs.own_log().list_successors(&LogTip::EMPTY);
        let entry_count: usize = segments.map(|signed| signed.segment.entries().len()).sum();
        assert_eq!(entry_count, expected * segment_size);
    }
}

#[test]
fn commit_of_an_abandoned_segment_changes_no_timestamp() {
    let (mut components, _) = Components::start();
    let Components { env, health, logs, .. } = &mut components;
    env.config.min_expired_backlog_count = 1;
    let [expired, live] = [1, 9].map(|it| RequestKey::from(&create_request(1, it * SECOND)));
    let tips = [expired, expired, live].map(|key| {
        logs.append_entry(key.into(), env.now);
        logs.flush_own_log(env, health);
        logs.own_log().tip()
    });
    let expected = logs.own_log().iter_entries().last();
    components.set_time(START_TIME + 6 * SECOND);
    let Components { env, health, logs, .. } = &mut components;
    logs.remove_expired_entries(env, health, env.now, || (Vec::new(), 2));
    let mut cut = [LogTip::EMPTY; OPERATOR_COUNT];
    cut[env.operator.index()] = tips[1];
    assert!(logs.commit_cut(env, &cut, START_TIME, true));
    for incarnation in [3, 4] {
        logs.reopen_own_log(incarnation, tips[1], vec![live.into()], env.now);
        assert_eq!(logs.own_log().iter_entries().next(), expected);
    }
}
