use crate::venue::*;

fn start_summary_read(venue: &mut Venue, timeout_ms: u64) -> ReadId {
    let key = derive_account_key(TRADER).public_key();
    let query = Query::Account { account: TRADER, key, query: AccountQuery::Summary };
    let deadline = venue.get_client_time() + Duration::from_millis(timeout_ms);
    venue.core.start_read(SHARD, query, Some(deadline)).unwrap()
}

#[track_caller]
fn get_read_result(venue: &Venue, read: ReadId) -> Result<Box<ReadAnswer>, ReadTimeout> {
    let result = venue.events.iter().find_map(|event| match event {
        ClientEvent::ReadCompleted(id, result) if *id == read => Some(result.clone()),
        _ => None,
    });
    result.expect("the read has not completed")
}

/// Makes `node` change its answers and sign them validly.
fn rewrite_answers(
    venue: &mut Venue,
    node: NodeIndex,
    rewrite: impl Fn(&mut ReadAnswer) + 'static,
) {
    let (key, cluster_id) = (venue.operator_keys[node].clone(), venue.committee.cluster_id);
    venue.replicas[node].set_filter(move |mut message| {
        if let NodeMessage::ReadReply { answer, signature, .. } = &mut message {
            rewrite(answer);
            *signature = key.sign(&cluster_id, &**answer);
        }
        Some(message)
    });
}

#[test]
fn read_is_no_older_than_a_receipt_or_the_current_time() {
    let mut venue = Venue::new();
    let id = venue.submit_event(create_buy(1));
    venue.run_milliseconds(50);
    let (start_time, read) = (venue.time, start_summary_read(&mut venue, 100));
    venue.run_milliseconds(10);
    let answer = get_read_result(&venue, read).unwrap();
    assert_eq!(answer.read.min_height, venue.get_execution(id).update().header().height);
    assert!(answer.read.min_time >= start_time);
}

#[test]
fn false_answer_changes_neither_this_read_nor_the_next() {
    let falsifications: [fn(&mut ReadAnswer); 3] = [
        |answer| answer.result = Err(QueryError::Unauthorized),
        |answer| answer.height = Height::MAX,
        |answer| answer.sequence = 0,
    ];
    for falsification in falsifications {
        let mut venue = Venue::new();
        rewrite_answers(&mut venue, 0, falsification);
        for _ in 0..2 {
            let read = start_summary_read(&mut venue, 100);
            venue.run_milliseconds(10);
            let answer = get_read_result(&venue, read).unwrap();
            assert_eq!(answer.result, venue.engine.answer_query(&answer.read.query));
            assert_eq!(answer.sequence, venue.engine.sequence());
        }
    }
}

#[test]
fn repeated_answers_of_one_operator_and_invalid_signatures_do_not_count() {
    let mut venue = Venue::new();
    rewrite_answers(&mut venue, 0, |answer| (answer.height, answer.time) = (9, Timestamp::MAX));
    venue.operator_keys[1] = derive_test_key("operator", 0);
    venue.replicas[3].is_unreachable = true;
    let read = start_summary_read(&mut venue, 3000);
    venue.replicas[2].is_delayed = true;
    venue.run_milliseconds(1500);
    venue.replicas[2].is_delayed = false;
    venue.run_milliseconds(1600);
    assert_eq!(get_read_result(&venue, read), Err(ReadTimeout::default()));
    assert_eq!(venue.list_faults(), [(1, NodeFault::InvalidSignature)]);
}

#[test]
fn answers_at_different_heights_are_retried_further_ahead() {
    let mut venue = Venue::new();
    let agreement_time = venue.time + Duration::from_millis(100);
    for node in 0..OPERATOR_COUNT {
        rewrite_answers(&mut venue, node, move |answer| {
            answer.height += if answer.read.min_time < agreement_time { node as u64 } else { 0 };
        });
    }
    let read = start_summary_read(&mut venue, 1000);
    venue.run_milliseconds(300);
    assert!(get_read_result(&venue, read).unwrap().time >= agreement_time);
    assert!(venue.core.statistics().read_attempt_count <= 4);
}

#[test]
fn answers_slower_than_the_call_timeout_still_count() {
    let mut venue = Venue::new();
    venue.update_replicas(|replica| replica.is_delayed = true);
    let read = start_summary_read(&mut venue, 5000);
    venue.run_milliseconds(10);
    venue.is_stalled = true;
    venue.run_milliseconds(3000);
    venue.update_replicas(|replica| replica.is_delayed = false);
    venue.run_milliseconds(5);
    assert!(get_read_result(&venue, read).is_ok());
}

#[test]
fn concurrent_reads_never_return_a_lower_sequence_number() {
    let mut venue = Venue::new();
    for node in [0, 1] {
        venue.replicas[node].is_delayed = true;
        venue.replicas[node + 2].set_filter(|_| None);
    }
    let slow_read = start_summary_read(&mut venue, 1000);
    venue.run_milliseconds(10);
    venue.update_replicas(|replica| replica.set_filter(Some));
    venue.inject_event(COUNTERPARTY, create_buy(1));
    let fast_read = start_summary_read(&mut venue, 1000);
    venue.run_milliseconds(10);
    assert_eq!(get_read_result(&venue, fast_read).unwrap().sequence, 7);
    venue.update_replicas(|replica| replica.is_delayed = false);
    venue.run_milliseconds(50);
    assert_eq!(get_read_result(&venue, slow_read).unwrap().sequence, 7);
}

#[test]
fn slow_replies_do_not_lower_the_min_time_of_a_read() {
    for (delay_ms, node_count) in [(300, 4), (1200, 2), (2500, 3)] {
        let mut venue = Venue::new();
        for node in 0..OPERATOR_COUNT {
            venue.disconnect_node(node);
            venue.replicas[node].is_unreachable = node >= node_count;
        }
        venue.reply_latency = Duration::from_millis(delay_ms);
        venue.run_milliseconds(10_000);
        let (start_time, read) = (venue.time, start_summary_read(&mut venue, 10_000));
        venue.run_milliseconds(delay_ms + 100);
        let min_time = get_read_result(&venue, read).unwrap().read.min_time;
        assert!(min_time >= start_time, "delay_ms {delay_ms}");
    }
}

fn run_passive_read(venue: &mut Venue) -> Result<Box<ReadAnswer>, ReadTimeout> {
    let deadline = venue.get_client_time() + Duration::from_millis(100);
    let read = venue.core.start_passive_read(SHARD, Query::Markets, Some(deadline)).unwrap();
    venue.run_milliseconds(200);
    get_read_result(venue, read)
}

#[test]
fn passive_read_needs_no_block_until_another_read_does() {
    let mut venue = Venue::new();
    // The group commits no block, so its nodes answer only the reads that their state satisfies.
    let state_time = venue.time;
    venue.update_replicas(|replica| {
        replica.set_filter(move |message| match &message {
            NodeMessage::ReadReply { answer, .. } if answer.read.min_time > state_time => None,
            _ => Some(message),
        })
    });
    venue.run_milliseconds(50);
    assert_eq!(run_passive_read(&mut venue).unwrap().read.min_time, Timestamp::ZERO);
    start_summary_read(&mut venue, 100);
    venue.run_milliseconds(10);
    assert!(run_passive_read(&mut venue).is_err());
    venue.update_replicas(|replica| replica.set_filter(Some));
    assert!(run_passive_read(&mut venue).is_ok());
}

#[test]
fn passive_read_needs_three_answers_of_which_two_agree() {
    let mut venue = Venue::new();
    venue.run_milliseconds(50);
    rewrite_answers(&mut venue, 2, |answer| answer.height = Height::MAX);
    venue.replicas[3].is_delayed = true;
    assert_ne!(run_passive_read(&mut venue).unwrap().height, Height::MAX);
    venue.replicas[2].is_delayed = true;
    assert!(run_passive_read(&mut venue).is_err());
}

#[test]
fn timeout_names_outdated_nodes_until_they_are_upgraded() {
    let mut venue = Venue::new();
    let read_error = |venue: &mut Venue, outdated_count| {
        for node in 0..venue.replicas.len() {
            venue.replicas[node].set_filter(move |message| match message {
                // Release 0.3.0 answers a `Hello` with this error.
                NodeMessage::Versions(_) if node < outdated_count => Some(NodeMessage::Error {
                    description: "frame is not a valid message: malformed encoding".to_owned(),
                }),
                NodeMessage::ReadReply { .. } => None,
                message => Some(message),
            });
            venue.disconnect_node(node);
        }
        let read = start_summary_read(venue, 500);
        venue.run_milliseconds(600);
        get_read_result(venue, read).unwrap_err().to_string()
    };
    for (outdated_count, expected) in [(4, "upgrade the nodes first"), (1, "no two replicas")] {
        let message = read_error(&mut venue, outdated_count);
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn backlog_of_one_account_delays_no_other_read() {
    let mut venue = Venue::new();
    venue.run_milliseconds(50);
    (0..5000).for_each(|_| _ = start_summary_read(&mut venue, 10_000));
    venue.run_milliseconds(5);
    let key = derive_account_key(TRADER).public_key();
    let other = Query::Account { account: AccountId(77), key, query: AccountQuery::Summary };
    let reads =
        [other, Query::Markets].map(|query| venue.core.start_read(SHARD, query, None).unwrap());
    venue.run_milliseconds(15);
    assert!(reads.iter().all(|&read| get_read_result(&venue, read).is_ok()));
}

#[test]
fn new_sessions_get_the_reads_that_were_lost() {
    let mut venue = Venue::new();
    venue.run_milliseconds(50);
    venue.update_replicas(|replica| replica.is_unreachable = true);
    let read = start_summary_read(&mut venue, 60_000);
    let mut attempt_count = 0;
    // The timeout of the fourth attempt is long.
    while attempt_count < 4 {
        venue.run_milliseconds(5);
        attempt_count = venue.core.statistics().read_attempt_count;
    }
    venue.update_replicas(|replica| replica.is_unreachable = false);
    venue.run_milliseconds(50);
    assert!(get_read_result(&venue, read).is_ok());
}
