//! Group state, snapshots, reads and lookups.

use crate::execution_harness::*;
use crate::fixture::*;
use qcx_engine::KeyChange;
use qcx_protocol::event::{Action, Order, Side, TimeInForce};
use qcx_protocol::message::{Lookup, NodeMessage, RefusalCause};
use qcx_protocol::query::{Query, Read};
use qcx_protocol::*;
use qcx_replica::execution::*;
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::history::LookupInput;
use qcx_replica::ordering::{CommittedBlock, OrderingInput};
use qcx_replica::verification::VerifiedBlock;
use qcx_replica::{ConnectionId, Effect, ReplicaInput, Stage};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::time::Duration;

const SHARD_COUNT: u16 = 12;
const ACCOUNT_COUNT: u64 = 4;

/// Registrations, then blocks of uneven size whose orders trade, rest and expire.
fn generate_blocks(venue: &TestVenue) -> Vec<CommittedBlock> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let registrations = (0..SHARD_COUNT).flat_map(|shard| {
        (0..ACCOUNT_COUNT).map(move |account| venue.sign_registration(shard, account))
    });
    let mut blocks = vec![create_block(1, registrations.collect())];
    for height in 2..60 {
        let hot_shard = rng.random_range(0..SHARD_COUNT);
        let requests = (0..rng.random_range(0..8u64).pow(2)).map(|index| {
            let shard = if rng.random() { hot_shard } else { rng.random_range(0..SHARD_COUNT) };
            let side = if rng.random() { Side::Buy } else { Side::Sell };
            let time_in_force = TimeInForce::GoodTillTime(compute_block_time(height + 5));
            let order =
                Order { time_in_force, ..create_order(shard, side, rng.random_range(95..105)) };
            let account = rng.random_range(0..ACCOUNT_COUNT);
            let request =
                create_request(shard, account, height * 100 + index, [Action::Place(order)]);
            venue.sign_request(request, &derive_account_key(account))
        });
        blocks.push(create_block(height, requests.collect()));
    }
    blocks
}

fn encode_state(state: &GroupState) -> Vec<Vec<u8>> {
    encode_parts(&state.create_snapshot())
}

pub fn decode_snapshot(
    venue: &TestVenue,
    parts: &[impl AsRef<[u8]>],
) -> Result<ExecutionSnapshot, SnapshotError> {
    let parts = parts.iter().map(|part| vec![part.as_ref().to_vec().into()]);
    ExecutionSnapshot::decode(&venue.genesis, GROUP, parts)
}

pub fn encode_parts(snapshot: &ExecutionSnapshot) -> Vec<Vec<u8>> {
    (0..snapshot.part_count()).map(|index| snapshot.encode_part(index)).collect()
}

/// Queues the blocks, runs the jobs, applies their results and takes the batches at random times.
pub fn execute_in_random_order(
    venue: &TestVenue,
    state: &mut GroupState,
    blocks: &[CommittedBlock],
    min_events_per_job: usize,
) -> Vec<ExecutedBatch> {
    let mut rng = ChaCha8Rng::seed_from_u64(min_events_per_job as u64);
    let (mut unqueued, mut jobs, mut batches) = (blocks.iter(), Vec::new(), Vec::new());
    let mut result_queues = Vec::new();
    while batches.len() < blocks.len() {
        for block in unqueued.by_ref().take(rng.random_range(0..2)) {
            let verified = VerifiedBlock::from_verdicts(block.certified.clone(), Vec::new());
            let committees = std::slice::from_ref(&venue.committee);
            state.push_block(verified, committees, block.time, block.snapshot.is_some());
        }
        jobs.extend(state.take_jobs(min_events_per_job, |_| false));
        for job in jobs.extract_if(.., |_| rng.random_bool(0.3)) {
            let mut results = VecDeque::new();
            let last = job.run(|result| results.push_back(result));
            results.push_back(last);
            result_queues.push(results);
        }
        for results in result_queues.iter_mut().filter(|_| rng.random_bool(0.7)) {
            state.apply_result(results.pop_front().unwrap());
        }
        result_queues.retain(|results| !results.is_empty());
        batches.extend(state.take_batch());
    }
    batches
}

#[test]
fn parallel_execution_equals_serial_execution() {
    let venue = TestVenue::new(SHARD_COUNT, 1);
    let blocks = generate_blocks(&venue);
    for min_events_per_job in [0, 8, 1000] {
        let [mut serial, mut parallel] = [0, 1].map(|_| GroupState::new(&venue.genesis, GROUP));
        let batches = execute_in_random_order(&venue, &mut parallel, &blocks, min_events_per_job);
        for (block, actual) in blocks.iter().zip(batches) {
            let expected = execute_block(&venue, &mut serial, block);
            assert_eq!((actual.header, actual.leaves), (expected.header, expected.leaves));
            assert_eq!(actual.recipients, expected.recipients);
            assert_eq!(actual.market_leaves, expected.market_leaves);
            assert_eq!(actual.key_changes, expected.key_changes);
        }
        assert_eq!(encode_state(&parallel), encode_state(&serial));
    }
}

#[test]
fn state_restored_from_an_encoded_snapshot_continues_identically() {
    let venue = TestVenue::new(SHARD_COUNT, 1);
    let blocks = generate_blocks(&venue);
    let (earlier, later) = blocks.split_at(30);
    let list_headers = |state: &mut GroupState, blocks: &[CommittedBlock]| -> Vec<_> {
        blocks.iter().map(|block| execute_block(&venue, state, block).header).collect()
    };
    let mut original = GroupState::new(&venue.genesis, GROUP);
    list_headers(&mut original, earlier);
    let snapshot = original.create_snapshot();
    let expected = list_headers(&mut original, later);
    let decoded = decode_snapshot(&venue, &encode_parts(&snapshot)).unwrap();
    let mut restored = GroupState::restore(&venue.genesis, decoded).unwrap();
    assert_eq!(list_headers(&mut restored, later), expected);
    assert_eq!(encode_state(&restored), encode_state(&original));
}

#[test]
fn snapshot_with_missing_reordered_or_stale_parts_is_refused() {
    let venue = TestVenue::new(2, 1);
    let mut state = GroupState::new(&venue.genesis, GROUP);
    let [stale, parts] = [1, 2].map(|height| {
        execute_block(
            &venue,
            &mut state,
            &create_block(height, vec![venue.sign_registration(0, height)]),
        );
        encode_state(&state)
    });
    let decode_parts = |parts: &[&Vec<u8>]| decode_snapshot(&venue, parts);
    for selection in [&[][..], &[&parts[0], &parts[1]], &[&parts[0], &parts[2], &parts[1]]] {
        assert_eq!(decode_parts(selection).unwrap_err(), SnapshotError::WrongShards(GROUP));
    }
    let mixed = decode_parts(&[&parts[0], &stale[1], &parts[2]]).unwrap();
    assert!(matches!(
        GroupState::restore(&venue.genesis, mixed),
        Err(SnapshotError::WrongStateRoot { .. })
    ));
}

#[test]
fn request_for_a_foreign_shard_has_no_effect() {
    let venue = TestVenue::new(2, 2);
    let block =
        create_block(1, vec![venue.sign_registration(1, 1), venue.sign_registration(999, 1)]);
    assert!(
        execute_block(&venue, &mut GroupState::new(&venue.genesis, GROUP), &block)
            .leaves
            .is_empty()
    );
}

#[test]
fn install_skips_covered_blocks_and_republishes_the_keys() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[1, 2, 3], 1..=4);
    harness.execute_block(
        &[1, 2, 3],
        &create_checkpoint_block(5, vec![harness.venue.sign_registration(0, 1)]),
    );
    harness.advance_time(50);
    let snapshot = Box::new(harness.replicas[1].list_snapshots().remove(0));
    harness.handle_input(0, ExecutionInput::Install(snapshot.clone()));
    harness.execute_empty_blocks(&[0, 1, 2], 1..=6);
    harness.handle_input(0, ExecutionInput::Install(snapshot));
    harness.advance_time(50);
    assert_eq!(harness.replicas[0].list_stored_heights(), [6]);
    // The other changes are the authorities and the rules versions of the group's two shards.
    let is_account_key = |change: &&KeyChange| matches!(change, KeyChange::Account { .. });
    assert!(harness.replicas[0].effects.iter().any(|effect| matches!(
        effect,
        Effect::NotifyFrontends(_, FrontendNotice::Keys { changes, is_complete: true })
            if changes.iter().filter(is_account_key).count() == 1 && changes.len() == 5
    )));
}

#[test]
fn gap_in_heights_halts() {
    let mut harness = ExecutionHarness::new();
    harness.execute_empty_blocks(&[0], 2..=2);
    assert!(harness.replicas[0].find_halt_message().unwrap().contains("expected height 1"));
}

fn get_reported_deadline(harness: &ExecutionHarness) -> Option<Timestamp> {
    let deadline = harness.replicas[0].effects.iter().rev().find_map(|effect| match effect {
        Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Executed { deadline, .. })) => {
            Some(*deadline)
        }
        _ => None,
    });
    deadline.expect("execution reports its progress at start")
}

#[test]
fn engine_deadline_is_reported_and_fires_in_an_empty_block() {
    let mut harness = ExecutionHarness::new();
    let time_in_force = TimeInForce::GoodTillTime(compute_block_time(3));
    let order = Action::Place(Order { time_in_force, ..create_order(2, Side::Buy, 100) });
    let request =
        harness.venue.sign_request(create_request(2, 1, 1, [order]), &derive_account_key(1));
    harness.execute_block(
        &[0],
        &create_block(1, vec![harness.venue.sign_registration(2, 1), request]),
    );
    harness.execute_empty_blocks(&[0], 2..=2);
    assert_eq!(get_reported_deadline(&harness), Some(compute_block_time(3)));
    let state_root = harness.replicas[0].stage.get_status().state_root;
    harness.execute_empty_blocks(&[0], 3..=3);
    assert_eq!(get_reported_deadline(&harness), None);
    assert_ne!(harness.replicas[0].stage.get_status().state_root, state_root);
}

fn send_read(harness: &mut ExecutionHarness, serial: u64, min_height: Height, min_time: Timestamp) {
    let query = Query::Depth { pair: PairId(0), max_levels: 10 };
    let read = Read { shard: ShardId(0), min_height, min_time, query };
    let connection = ConnectionId { frontend_index: 0, serial };
    harness.handle_input(0, ExecutionInput::Read { connection, call: 1, read });
}

/// Removes replica 0's replies. Returns the height of each verified answer or forwarded lookup.
fn take_replies(harness: &mut ExecutionHarness) -> Vec<Result<Height, RefusalCause>> {
    let mut replies = Vec::new();
    harness.replicas[0].effects.retain(|effect| {
        replies.push(match effect {
            Effect::SendToClient(_, NodeMessage::ReadReply { answer, signature, .. }) => {
                let committee = &harness.venue.committee;
                committee.verify_signature(OperatorId::ALL[0], &**answer, signature).unwrap();
                Ok(answer.height)
            }
            Effect::Deliver(
                _,
                ReplicaInput::Lookup(LookupInput::Lookup { executed_height, .. }),
            ) => Ok(*executed_height),
            Effect::SendToClient(_, NodeMessage::CallRefused { cause, .. }) => Err(*cause),
            _ => return true,
        });
        false
    });
    replies
}

#[test]
fn read_is_answered_from_the_first_state_that_satisfies_both_bounds() {
    let mut harness = ExecutionHarness::new();
    send_read(&mut harness, 1, 0, Timestamp::ZERO);
    send_read(&mut harness, 1, 0, compute_block_time(2));
    send_read(&mut harness, 1, 3, compute_block_time(1));
    send_read(&mut harness, 1, 1, compute_block_time(4));
    assert_eq!(take_replies(&mut harness), [Ok(0)]);
    assert_eq!(get_reported_deadline(&harness), Some(compute_block_time(2)));
    harness.execute_empty_blocks(&[0], 1..=5);
    assert_eq!(take_replies(&mut harness), [Ok(2), Ok(3), Ok(4)]);
    assert_eq!(get_reported_deadline(&harness), None);
}

#[test]
fn waiting_reads_are_bounded_per_connection_and_time_out() {
    let mut harness = ExecutionHarness::new();
    (0..=MAX_READS_PER_CONNECTION).for_each(|_| send_read(&mut harness, 1, 1, Timestamp::ZERO));
    send_read(&mut harness, 2, Height::MAX, Timestamp::ZERO);
    assert_eq!(take_replies(&mut harness), [Err(RefusalCause::Overloaded)]);
    harness.execute_empty_blocks(&[0], 1..=2);
    harness.advance_time(1);
    assert_eq!(take_replies(&mut harness), [Ok(1); MAX_READS_PER_CONNECTION]);
    harness.advance_time(12_000);
    assert_eq!(take_replies(&mut harness), [Err(RefusalCause::Unavailable)]);
    assert_eq!(harness.replicas[0].stage.get_status().waiting_read_count, 0);
}

#[test]
fn unsatisfiable_reads_exclude_no_other_connection_and_end_with_their_own() {
    let mut harness = ExecutionHarness::new();
    let max_count = qcx_replica::execution::ExecutionConfig::default().max_waiting_reads;
    let serials =
        Vec::from_iter((0..max_count).map(|index| 1 + (index / MAX_READS_PER_CONNECTION) as u64));
    serials
        .iter()
        .for_each(|&serial| send_read(&mut harness, serial, Height::MAX, Timestamp::ZERO));
    send_read(&mut harness, 0, 0, Timestamp::ZERO);
    assert_eq!(take_replies(&mut harness), [Err(RefusalCause::Overloaded), Ok(0)]);
    for serial in serials {
        let connection = ConnectionId { frontend_index: 0, serial };
        harness.handle_input(0, ExecutionInput::Disconnected(connection));
    }
    assert_eq!(harness.replicas[0].stage.get_status().waiting_read_count, 0);
}

#[test]
fn keys_of_waiting_reads_count_towards_the_limits() {
    const READ_WEIGHT: usize = MAX_READS_PER_CONNECTION / 2;
    let mut harness = ExecutionHarness::new();
    let max_count = ExecutionConfig::default().max_waiting_reads / READ_WEIGHT;
    let reader = message::FeedReader { account: AccountId(1), key: PublicKey([0; 32]) };
    let query = Query::FeedIndexes(vec![reader; 16 * (READ_WEIGHT - 1)]);
    let read = Read { shard: ShardId(0), min_height: 1, min_time: Timestamp::ZERO, query };
    for (serials, expected_count) in [(vec![1; 3], 2), (Vec::from_iter(2..2000), max_count)] {
        for serial in serials {
            let (connection, read) = (ConnectionId { frontend_index: 0, serial }, read.clone());
            harness.handle_input(0, ExecutionInput::Read { connection, call: 1, read });
        }
        let actual_count = harness.replicas[0].stage.get_status().waiting_read_count;
        assert_eq!(actual_count, expected_count as u64);
    }
    take_replies(&mut harness);
    (0..READ_WEIGHT - 2).for_each(|_| send_read(&mut harness, 0, 1, Timestamp::ZERO));
    assert_eq!(take_replies(&mut harness), [Err(RefusalCause::Overloaded)]);
}

#[test]
fn small_read_is_answered_before_earlier_large_reads_of_other_connections() {
    let mut harness = ExecutionHarness::new();
    for serial in 1..=100 {
        let query = Query::Depth { pair: PairId(0), max_levels: u32::MAX };
        let read = Read { shard: ShardId(0), min_height: 1, min_time: Timestamp::ZERO, query };
        let connection = ConnectionId { frontend_index: 0, serial };
        harness.handle_input(0, ExecutionInput::Read { connection, call: 1, read });
    }
    send_read(&mut harness, 0, 1, Timestamp::ZERO);
    harness.execute_empty_blocks(&[0], 1..=1);
    harness.advance_time(1);
    let first_serial = harness.replicas[0].effects.iter().find_map(|effect| match effect {
        Effect::SendToClient(connection, NodeMessage::ReadReply { .. }) => Some(connection.serial),
        _ => None,
    });
    assert_eq!(first_serial, Some(0));
}

#[test]
fn replica_that_is_not_ready_refuses_new_and_waiting_reads() {
    let mut harness = ExecutionHarness::new();
    send_read(&mut harness, 1, 1, Timestamp::ZERO);
    harness.handle_input(0, ExecutionInput::SetReady(false));
    send_read(&mut harness, 1, 0, Timestamp::ZERO);
    harness.execute_empty_blocks(&[0], 1..=1);
    assert_eq!(take_replies(&mut harness), [Err(RefusalCause::Unavailable); 2]);
}

#[test]
fn lookup_needs_a_key_that_may_read_the_account() {
    let mut harness = ExecutionHarness::new();
    let registrations = [1, 2].map(|account| harness.venue.sign_registration(0, account));
    let order =
        create_request(0, 1, 1, [event::Action::Place(create_order(0, event::Side::Buy, 1))]);
    let order = harness.venue.sign_request(order, &derive_account_key(1));
    harness.execute_block(&[0], &create_block(1, [&registrations[..], &[order]].concat()));
    let (shard, account, connection) =
        (ShardId(0), AccountId(1), ConnectionId { frontend_index: 0, serial: 1 });
    for (key_owner, expected) in [(1, Ok(1)), (2, Err(RefusalCause::Unauthorized))] {
        let (key, authorizer) =
            (derive_account_key(key_owner).public_key(), event::Authorizer::Account);
        for lookup in [
            Lookup::Outcome { shard, account, key, authorizer, number: OrderNumber(1) },
            Lookup::AccountFeed { shard, account, key, first_index: 1 },
            Lookup::MarketFeed { shard, first_index: 1 },
        ] {
            harness.handle_input(0, ExecutionInput::Lookup { connection, call: 1, lookup });
        }
        assert_eq!(take_replies(&mut harness), [expected, expected, Ok(1)]);
    }
    let key = derive_account_key(1).public_key();
    let create_range = |shard, account, last_index| {
        let reader = Some(message::FeedReader { account: AccountId(account), key });
        message::FeedRange { shard: ShardId(shard), reader, first_index: 1, last_index }
    };
    let lookup =
        Lookup::Feeds(vec![create_range(0, 2, 9), create_range(0, 1, 9), create_range(1, 1, 9)]);
    harness.handle_input(0, ExecutionInput::Lookup { connection, call: 1, lookup });
    assert!(harness.replicas[0].effects.iter().any(|effect| matches!(
        effect,
        Effect::Deliver(_, ReplicaInput::Lookup(LookupInput::Lookup { lookup, .. }))
            if *lookup == Lookup::Feeds(vec![create_range(0, 1, 1)])
    )));
    let lookup = Lookup::MarketFeed { shard, first_index: 2 };
    harness.handle_input(0, ExecutionInput::Lookup { connection, call: 1, lookup });
    assert!(harness.replicas[0].effects.iter().any(|effect| matches!(
        effect,
        Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) if batches.is_empty()
    )));
}

/// Many reads or peer messages make each iteration of the stage's thread long.
#[test]
fn execution_keeps_up_when_several_blocks_arrive_for_each_poll() {
    let mut harness = ExecutionHarness::new();
    let (stage, mut outbox) = (&mut harness.replicas[0].stage, Vec::new());
    for height in 1..=200 {
        let now = START_TIME + Duration::from_millis(height);
        stage.handle(ExecutionInput::Execute(create_block(height, Vec::new())), now, &mut outbox);
        if height % 4 == 0 {
            stage.poll(now, &mut outbox);
        }
        let lag = height - stage.get_status().executed_height;
        assert!(lag <= 20, "{lag} blocks are queued at height {height}");
    }
}

#[test]
fn reads_wait_while_their_connection_has_unwritten_replies() {
    let mut harness = ExecutionHarness::new();
    (0..30_000).for_each(|_| send_read(&mut harness, 1, 0, Timestamp::ZERO));
    assert_eq!(take_replies(&mut harness).last(), Some(&Err(RefusalCause::Overloaded)));
    send_read(&mut harness, 2, 0, Timestamp::ZERO);
    assert_eq!(take_replies(&mut harness), [Ok(0)]);
    for effect in std::mem::take(&mut harness.replicas[0].effects) {
        if let Effect::DeliverAfterWrite(.., input) = effect
            && let ReplicaInput::Execution(input) = *input
        {
            harness.handle_input(0, input);
        }
    }
    harness.advance_time(1);
    assert_eq!(take_replies(&mut harness), [Ok(0); MAX_READS_PER_CONNECTION]);
}
