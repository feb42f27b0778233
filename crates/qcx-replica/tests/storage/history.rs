use crate::chain::{CONTEXTS, Chain, GROUP, SHARD, sign_by_quorum};
use crate::driver::{Driver, HistoryStages, JOB_DURATION, TICK};
use qcx_protocol::event::Authorizer;
use qcx_protocol::message::{FeedRange, FeedReader, Lookup, NodeMessage, RefusalCause};
use qcx_protocol::outcome::{AccountUpdate, Leaf};
use qcx_protocol::*;
use qcx_replica::execution::{CertifiedBatch, ExecutionInput, ExecutionMessage};
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::history::*;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{
    ConnectionId, Effect, PeerMessage, ReplicaContext, ReplicaInput, SharedCommittees,
};
use qcx_storage::{Disk, MemoryDisk};
use rand::{RngExt, SeedableRng};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

type History = Driver<HistoryStages>;

const HEIGHT: Height = 300;
const SECOND: Duration = Duration::from_secs(1);
const KEY: PublicKey = PublicKey([0; 32]);
static BATCHES: LazyLock<Vec<CertifiedBatch>> = LazyLock::new(|| Chain::new(HEIGHT).batches);

fn create_installation(height: Height) -> HistoryInput {
    HistoryInput::Installed(Box::new(BATCHES[height as usize - 1].certificate.header))
}

fn open_history(disk: &MemoryDisk) -> History {
    open_history_with_context(disk, CONTEXTS[0].clone())
}

fn open_history_with_context(disk: &MemoryDisk, context: ReplicaContext) -> History {
    open_history_with_scrub(disk, context, None)
}

fn open_history_with_scrub(
    disk: &MemoryDisk,
    context: ReplicaContext,
    scrub_step_interval: Option<Duration>,
) -> History {
    let config = HistoryConfig {
        scrub_step_interval,
        segment_bytes: 40_000,
        memtable_entry_count: 100,
        min_free_bytes: 1 << 20,
        ..HistoryConfig::default()
    };
    let stage = HistoryStage::open(context, config, Arc::new(disk.clone())).unwrap();
    Driver::new(HistoryStages::new(stage))
}

fn append_batches(history: &mut History, batches: &[CertifiedBatch]) -> Vec<Effect> {
    let mut effects = Vec::new();
    for batch in batches {
        history.send_input(HistoryInput::Append(Box::new(batch.clone())));
        effects.extend(history.advance_time(10 * TICK));
    }
    effects.extend(history.advance_time(SECOND));
    effects
}

fn find_stored_height(effects: &[Effect]) -> Option<Height> {
    effects.iter().rev().find_map(|effect| match effect {
        Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Stored { height })) => {
            Some(*height)
        }
        _ => None,
    })
}

fn send_lookup(history: &mut History, serial: u64, lookup: Lookup) {
    static NEXT_CALL: AtomicU64 = AtomicU64::new(0);
    let connection = ConnectionId { frontend_index: 0, serial };
    history.send_input(LookupInput::Lookup {
        connection,
        call: NEXT_CALL.fetch_add(1, Ordering::Relaxed),
        lookup,
        executed_height: HEIGHT,
    });
}

/// Returns the leaves of the reply with their heights, after verifying their proofs.
fn parse_reply(effects: Vec<Effect>) -> Result<Vec<(Height, Leaf)>, RefusalCause> {
    let batches = effects.into_iter().find_map(|effect| match effect {
        Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) => Some(Ok(batches)),
        Effect::SendToClient(_, NodeMessage::CallRefused { cause, .. }) => Some(Err(cause)),
        _ => None,
    });
    let mut leaves = Vec::new();
    for batch in batches.expect("the lookup has a reply")? {
        let header = batch.header.header;
        assert_eq!(batch.header, BATCHES[header.height as usize - 1].certificate);
        for leaf in batch.leaves {
            assert!(leaf.proof.verify(&leaf.bytes, &header.outcomes_root));
            leaves.push((header.height, codec::decode(&leaf.bytes).unwrap()));
        }
    }
    Ok(leaves)
}

fn create_outcome_lookup(number: u64) -> Lookup {
    let (account, authorizer, number) = (AccountId(2), Authorizer::Account, OrderNumber(number));
    Lookup::Outcome { shard: SHARD, account, key: KEY, authorizer, number }
}

fn find_outcome_height(history: &mut History, number: u64) -> Result<Option<Height>, RefusalCause> {
    send_lookup(history, 0, create_outcome_lookup(number));
    Ok(parse_reply(history.advance_time(10 * SECOND))?.first().map(|(height, _)| *height))
}

fn assert_complete(history: &mut History) {
    for height in 2..=HEIGHT {
        assert_eq!(find_outcome_height(history, height), Ok(Some(height)));
    }
    assert_eq!(find_outcome_height(history, 1), Ok(None));
    assert!(history.is_idle());
}

/// Operators 2 and 3 are honest. `alter_batches` returns the response of operator 1, if any.
fn run_backfill(
    history: &mut History,
    alter_batches: impl Fn(Vec<CertifiedBatch>) -> Option<Vec<CertifiedBatch>>,
) {
    let mut server = open_history(&MemoryDisk::new());
    append_batches(&mut server, &BATCHES);
    for _ in 0..6000 {
        for effect in history.advance_time(TICK) {
            let Effect::SendToPeer(_, peer, PeerMessage::History(request)) = effect else {
                continue;
            };
            server.send_input(HistoryInput::Peer(peer, request));
            for effect in server.advance_time(SECOND) {
                let Effect::SendToPeer(_, _, PeerMessage::History(mut reply)) = effect else {
                    continue;
                };
                if let (1, HistoryMessage::Batches { records, .. }) = (peer.index(), &mut reply) {
                    let batches = records.iter().map(|record| decode_batch(record).unwrap());
                    let Some(batches) = alter_batches(batches.collect()) else { continue };
                    *records = batches.iter().map(|batch| encode_batch(batch).into()).collect();
                }
                history.send_input(HistoryInput::Peer(peer, reply));
            }
        }
    }
}

#[test]
fn feeds_are_complete_and_in_order_after_a_restart() {
    let disk = MemoryDisk::new();
    append_batches(&mut open_history(&disk), &BATCHES);
    let mut history = open_history(&disk);
    history.advance_time(SECOND);
    assert_complete(&mut history);
    for account in [Some(AccountId(1)), None] {
        let leaves = BATCHES.iter().flat_map(|batch| salt::skip_salts(&batch.leaves));
        let expected: Vec<Leaf> = (leaves.map(|leaf| codec::decode(leaf).unwrap()))
            .filter(|leaf| match leaf {
                Leaf::Account(update) => account == Some(update.account),
                Leaf::Market(_) => account.is_none(),
            })
            .collect();
        let mut actual = Vec::new();
        for _ in 0..4 {
            let first_index = actual.len() as u64 + 1;
            let lookup = match account {
                Some(account) => {
                    Lookup::AccountFeed { shard: SHARD, account, key: KEY, first_index }
                }
                None => Lookup::MarketFeed { shard: SHARD, first_index },
            };
            send_lookup(&mut history, 0, lookup);
            let reply = parse_reply(history.advance_time(SECOND)).unwrap();
            actual.extend(reply.into_iter().map(|(_, leaf)| leaf));
        }
        assert!(actual == expected && actual.len() > 256);
    }
}

#[test]
fn a_lookup_waits_for_the_executed_batches() {
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &BATCHES[..299]);
    assert_eq!(find_outcome_height(&mut history, 290), Ok(Some(290)));
    assert_eq!(find_outcome_height(&mut history, HEIGHT), Err(RefusalCause::Unavailable));
    send_lookup(&mut history, 0, create_outcome_lookup(HEIGHT));
    history.advance_time(SECOND);
    let effects = append_batches(&mut history, &BATCHES[299..]);
    assert!(matches!(effects[0], Effect::Deliver(_, ReplicaInput::Lookup(LookupInput::Appended))));
    assert_eq!(parse_reply(effects).unwrap()[0].0, HEIGHT);
}

#[test]
fn a_gap_is_unavailable_until_it_is_backfilled_despite_a_byzantine_peer() {
    let alterations: [fn(&mut Vec<CertifiedBatch>); 9] = [
        |batches| batches[0].invalid_indexes.push(0),
        |batches| batches.clear(),
        |batches| batches.reverse(),
        |batches| batches[0].leaves.clear(),
        |batches| batches[0].certificate.header.time.0 += 1,
        |batches| batches[0].certificate.signatures.truncate(2),
        |batches| Arc::make_mut(&mut batches[0].block).requests.reverse(),
        |batches| Arc::make_mut(&mut batches[0].block).certificate.signatures.truncate(2),
        |batches| Arc::make_mut(&mut batches[0].block).block = BATCHES[0].block.block.clone(),
    ];
    for alteration in alterations.map(Some).into_iter().chain([None]) {
        let mut history = open_history(&MemoryDisk::new());
        let effects = append_batches(&mut history, &[&BATCHES[..20], &BATCHES[280..]].concat());
        assert_eq!(find_stored_height(&effects), Some(20));
        history.send_input(create_installation(280));
        assert_eq!(find_stored_height(&history.advance_time(SECOND)), Some(HEIGHT));
        assert_eq!(find_outcome_height(&mut history, 10), Ok(Some(10)));
        assert_eq!(find_outcome_height(&mut history, 100), Err(RefusalCause::Unavailable));
        assert_eq!(find_outcome_height(&mut history, 999), Err(RefusalCause::Unavailable));
        run_backfill(&mut history, |mut batches| {
            let height = batches[0].certificate.header.height;
            alteration?(&mut batches);
            let committee = &CONTEXTS[0].committees.get_chain();
            assert!(
                batches
                    .first()
                    .is_none_or(|batch| verify_batch(batch, committee, GROUP, height).is_err())
            );
            Some(batches)
        });
        assert_complete(&mut history);
    }
}

#[test]
fn corruption_never_gives_a_wrong_answer_and_is_repaired() {
    let intact_disk = MemoryDisk::new();
    append_batches(&mut open_history(&intact_disk), &BATCHES);
    let mut unavailable_count = 0;
    for (index, name) in intact_disk.list_files().unwrap().into_iter().enumerate() {
        let disk = intact_disk.copy_contents();
        match index % 3 {
            0 => disk.remove_file(&name).unwrap(),
            _ => disk.corrupt_byte(&name, index as u64),
        }
        let mut history = open_history(&disk);
        history.send_input(create_installation(HEIGHT));
        for height in 2..=HEIGHT {
            match find_outcome_height(&mut history, height) {
                Err(RefusalCause::Unavailable) => unavailable_count += 1,
                result => assert_eq!(result, Ok(Some(height)), "{name}"),
            }
        }
        run_backfill(&mut history, Some);
        let mut history = open_history(&disk);
        history.advance_time(SECOND);
        assert_complete(&mut history);
    }
    assert!(unavailable_count > 0);
}

#[test]
fn stored_blocks_survive_a_power_loss_at_every_sync() {
    for sync_count in 0.. {
        let disk = MemoryDisk::new();
        let mut history = open_history(&disk);
        disk.fail_syncs_after(sync_count);
        let effects = append_batches(&mut history, &BATCHES[..100]);
        if !matches!(effects.last(), Some(Effect::Halt(_))) {
            return assert!(sync_count > 50 && find_stored_height(&effects) == Some(100));
        }
        disk.lose_power(sync_count);
        let mut history = open_history(&disk);
        history.send_input(HistoryInput::ReadChain {
            requester: OperatorId::ALL[0],
            first_height: 1,
            omits_requests: false,
            held_requests: Default::default(),
        });
        let blocks = history.advance_time(SECOND).into_iter().find_map(|effect| match effect {
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::LocalChain(blocks))) => {
                Some(blocks)
            }
            _ => None,
        });
        let blocks = blocks.unwrap();
        assert!(blocks.len() as Height >= find_stored_height(&effects).unwrap_or(0));
        let expected = BATCHES[..blocks.len()].iter().map(|batch| codec::encode(&batch.block));
        assert!(blocks.iter().map(codec::encode).eq(expected));
        append_batches(&mut history, &BATCHES[blocks.len()..]);
        for height in (2..100).step_by(3) {
            assert_eq!(find_outcome_height(&mut history, height), Ok(Some(height)));
        }
    }
}

#[test]
fn a_flood_of_lookups_is_refused_and_does_not_delay_another_connection() {
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &BATCHES);
    (0..10_000).for_each(|_| send_lookup(&mut history, 0, create_outcome_lookup(2)));
    send_lookup(&mut history, 1, create_outcome_lookup(3));
    let (other, flood): (Vec<_>, Vec<_>) = (history.advance_time(JOB_DURATION).into_iter())
        .partition(|effect| {
            matches!(effect, Effect::SendToClient(ConnectionId { serial: 1, .. }, _))
        });
    assert_eq!(parse_reply(other).unwrap()[0].0, 3);
    let is_answer = |effect: &&Effect| {
        matches!(effect, Effect::SendToClient(_, NodeMessage::LookupReply { .. }))
    };
    assert!(flood.iter().filter(is_answer).count() <= 128);
    assert_eq!(parse_reply(flood), Err(RefusalCause::Overloaded));
}

#[test]
fn lookups_end_with_their_connection() {
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &BATCHES);
    (0..1000).for_each(|_| send_lookup(&mut history, 1, create_outcome_lookup(2)));
    history.advance_time(Duration::ZERO);
    history.send_input(LookupInput::Disconnected(ConnectionId { frontend_index: 0, serial: 1 }));
    let effects = history.advance_time(SECOND);
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::SendToClient(..))));
    assert_complete(&mut history);
}

#[test]
fn frontends_learn_when_the_disk_fills_and_recovers() {
    let disk = MemoryDisk::new();
    let mut history = open_history(&disk);
    for (capacity, expected) in [(Some(1 << 19), true), (None, false)] {
        disk.set_capacity(capacity);
        assert!(history.advance_time(SECOND).iter().any(|effect| {
            matches!(effect, Effect::NotifyFrontends(_, FrontendNotice::DiskFull(is_full))
                if *is_full == expected)
        }));
    }
}

fn list_disk_notices(history: &mut History, duration: Duration) -> Vec<bool> {
    let notices = history.advance_time(duration).into_iter().filter_map(|effect| match effect {
        Effect::NotifyFrontends(_, FrontendNotice::DiskFull(is_full)) => Some(is_full),
        _ => None,
    });
    notices.collect()
}

#[test]
fn replica_with_free_space_refuses_orders_while_two_peers_are_full() {
    let full_disk = MemoryDisk::new();
    let (mut full_history, mut history) =
        (open_history(&full_disk), open_history(&MemoryDisk::new()));
    full_disk.set_capacity(Some(1 << 19));
    for (sender_count, expected) in [(1, &[][..]), (2, &[true]), (2, &[]), (1, &[false])] {
        let mut notices = Vec::new();
        for _ in 0..30 {
            for effect in full_history.advance_time(SECOND / 10) {
                let Effect::Broadcast(_, PeerMessage::History(message)) = effect else { continue };
                for &peer in &OperatorId::ALL[1..=sender_count] {
                    history.send_input(HistoryInput::Peer(peer, message.clone()));
                }
            }
            notices.extend(list_disk_notices(&mut history, SECOND / 10));
        }
        assert_eq!(notices, expected);
    }
}

#[test]
fn no_altered_record_verifies_as_a_different_batch() {
    let record = encode_batch(&BATCHES[1]);
    for (offset, mask) in
        (0..record.len()).flat_map(|offset| [1, 0x80, 0xff].map(|mask| (offset, mask)))
    {
        let mut altered = record.clone();
        altered[offset] ^= mask;
        if let Ok(batch) = decode_batch(&altered)
            && verify_batch(&batch, &CONTEXTS[0].committees.get_chain(), GROUP, 2).is_ok()
        {
            assert_eq!(encode_batch(&batch), record, "offset {offset}");
        }
        assert!(decode_batch(&record[..offset]).is_err());
    }
}

fn create_context_after_two_seat_changes() -> ReplicaContext {
    let mut chain = CommitteeChain::from_genesis(&CONTEXTS[0].genesis);
    [1, 2]
        .into_iter()
        .for_each(|seat| testing::append_test_change(&mut chain, OperatorId::ALL[seat]));
    let committees = SharedCommittees::new(chain, OperatorId::ALL[0]);
    ReplicaContext { committees, ..CONTEXTS[0].clone() }
}

#[test]
fn committee_changes_are_stored_before_the_next_batch() {
    let disk = MemoryDisk::new();
    let mut history = open_history_with_context(&disk, create_context_after_two_seat_changes());
    history.send_input(HistoryInput::Append(Box::new(BATCHES[0].clone())));
    assert!(disk.list_files().unwrap().contains(&"00000000000002.committee".into()));
}

fn list_segments(disk: &MemoryDisk) -> Vec<String> {
    let names = disk.list_files().unwrap().into_iter();
    names.filter(|name| name.ends_with(".history") || name.ends_with(".open")).collect()
}

fn assert_intact(disk: &MemoryDisk) {
    let store = qcx_storage::HistoryStore::open_read_only(Arc::new(disk.clone())).unwrap();
    assert_eq!((1..=HEIGHT).find(|&height| store.read_record(height).unwrap().is_none()), None);
}

#[test]
fn scrub_repairs_damage_that_no_lookup_reads() {
    let disk = MemoryDisk::new();
    let mut history = open_history_with_scrub(&disk, CONTEXTS[0].clone(), Some(TICK));
    append_batches(&mut history, &BATCHES);
    list_segments(&disk).iter().for_each(|name| disk.corrupt_byte(name, 100));
    history.advance_time(55 * SECOND);
    run_backfill(&mut history, Some);
    assert_intact(&disk);
}

#[test]
fn truncated_segment_of_a_retired_committee_is_repaired_in_seconds() {
    let disk = MemoryDisk::new();
    append_batches(&mut open_history(&disk), &BATCHES);
    for name in &list_segments(&disk)[..5] {
        disk.replace_file(name, Vec::new());
    }
    let mut history = open_history_with_context(&disk, create_context_after_two_seat_changes());
    history.advance_time(SECOND);
    send_lookup(&mut history, 0, create_outcome_lookup(2));
    history.send_input(HistoryInput::ReadChain {
        requester: OperatorId::ALL[1],
        first_height: 1,
        omits_requests: false,
        held_requests: Default::default(),
    });
    run_backfill(&mut history, Some);
    assert_intact(&disk);
}

#[test]
fn backfill_completes_if_every_response_takes_longer_than_the_timeout() {
    let disk = MemoryDisk::new();
    let mut history = open_history(&disk);
    history.send_input(create_installation(HEIGHT));
    let mut responses = Vec::new();
    for second in 0..120 {
        for effect in history.advance_time(SECOND) {
            if let Effect::SendToPeer(_, peer, PeerMessage::History(request)) = effect
                && let HistoryMessage::BatchRequest { first_height, end_height } = request
            {
                let batches = &BATCHES[first_height as usize - 1..end_height as usize - 1];
                let records = batches.iter().map(|batch| encode_batch(batch).into()).collect();
                responses.push((
                    second + 15,
                    peer,
                    HistoryMessage::Batches { first_height, records },
                ));
            }
        }
        for (_, peer, response) in responses.extract_if(.., |(due, ..)| *due == second) {
            history.send_input(HistoryInput::Peer(peer, response));
        }
    }
    assert_intact(&disk);
}

#[test]
fn backfill_ends_with_a_gap_only_if_every_peer_lacks_it() {
    for (answering_peer_count, expected) in [(2, false), (3, true)] {
        let disk = MemoryDisk::new();
        let mut history = open_history(&disk);
        history.send_input(create_installation(HEIGHT));
        let mut has_ended = false;
        for _ in 0..300 {
            for effect in history.advance_time(SECOND) {
                match effect {
                    Effect::SendToPeer(_, peer, _) if peer.index() <= answering_peer_count => {
                        let response =
                            HistoryMessage::Batches { first_height: 1, records: Vec::new() };
                        history.send_input(HistoryInput::Peer(peer, response));
                    }
                    Effect::Deliver(
                        _,
                        ReplicaInput::Ordering(OrderingInput::Backfilled { .. }),
                    ) => has_ended = true,
                    _ => {}
                }
            }
        }
        assert_eq!(has_ended, expected);
        let marked_gaps = qcx_storage::gap_markers::list_marked_gaps(&disk).unwrap();
        assert_eq!(marked_gaps, Vec::from_iter(expected.then_some(1..HEIGHT + 1)));
    }
}

#[test]
fn backfill_after_two_lost_disks_ends_with_a_gap_only_if_both_survivors_lack_it() {
    for (answering_peer_count, expected) in [(1, false), (2, true)] {
        let disk = MemoryDisk::new();
        let mut history = open_history(&disk);
        history.send_input(create_installation(HEIGHT));
        let lost_peer = Some(OperatorId::ALL[3]);
        history.send_input(HistoryInput::AwaitBackfill { height: HEIGHT, lost_peer });
        let mut has_ended = false;
        for _ in 0..300 {
            for effect in history.advance_time(SECOND) {
                match effect {
                    Effect::SendToPeer(_, peer, _) if peer.index() <= answering_peer_count => {
                        let response =
                            HistoryMessage::Batches { first_height: 1, records: Vec::new() };
                        history.send_input(HistoryInput::Peer(peer, response));
                    }
                    Effect::Deliver(
                        _,
                        ReplicaInput::Ordering(OrderingInput::Backfilled { .. }),
                    ) => has_ended = true,
                    _ => {}
                }
            }
        }
        assert_eq!(has_ended, expected);
        assert_eq!(qcx_storage::gap_markers::list_marked_gaps(&disk).unwrap(), []);
    }
}

#[test]
fn retired_keys_cannot_forge_a_backfilled_batch() {
    let context = create_context_after_two_seat_changes();
    for checkpoint_height in [280, HEIGHT] {
        let mut history = open_history_with_context(&MemoryDisk::new(), context.clone());
        history.send_input(create_installation(checkpoint_height));
        append_batches(&mut history, &BATCHES[checkpoint_height as usize..]);
        let forgery_count = std::cell::Cell::new(0);
        run_backfill(&mut history, |mut batches| {
            for CertifiedBatch { certificate, .. } in &mut batches {
                certificate.header.state_root = Digest::ZERO;
                certificate.signatures = sign_by_quorum(&certificate.header);
                forgery_count.set(forgery_count.get() + 1);
            }
            Some(batches)
        });
        assert!(forgery_count.get() > 0);
        assert_complete(&mut history);
    }
}

#[test]
fn replayed_blocks_have_their_verdicts_and_a_peer_receives_their_certificates() {
    let mut chain = Chain::new(1);
    let mut requests = chain.create_trade();
    let mut bytes = requests[1].as_bytes().to_vec();
    bytes[0] ^= 1;
    requests[1] = SignedRequest::from_bytes(&bytes).unwrap();
    chain.invalid_indexes = vec![1];
    chain.append_block(requests);
    let disk = MemoryDisk::new();
    append_batches(&mut open_history(&disk), &chain.batches);
    let mut history = open_history(&disk);
    for &requester in &OperatorId::ALL[..2] {
        history.send_input(HistoryInput::ReadChain {
            requester,
            first_height: 2,
            omits_requests: false,
            held_requests: Default::default(),
        });
    }
    let (mut verdicts, mut certificates) = (Vec::new(), Vec::new());
    for effect in history.advance_time(SECOND) {
        match effect {
            Effect::Deliver(_, ReplicaInput::Execution(ExecutionInput::StoredVerdicts(stored))) => {
                verdicts.extend(stored);
            }
            Effect::SendToPeer(
                _,
                _,
                PeerMessage::Execution(ExecutionMessage::Headers(headers)),
            ) => {
                certificates.extend(headers);
            }
            _ => {}
        }
    }
    assert_eq!(verdicts, [(2, vec![1])]);
    assert_eq!(certificates, [chain.batches[1].certificate.clone()]);
}

#[test]
fn feeds_of_one_lookup_share_their_batches() {
    // Account `n` has an update in every `n`th batch.
    let create_leaf = |account: u64, height: Height| {
        let (account, feed_index) = (AccountId(account), Some(height / account));
        Leaf::Account(AccountUpdate {
            shard: SHARD,
            account,
            feed_index,
            records: Vec::new(),
            time: None,
        })
    };
    let list_accounts =
        |height: Height| (1..=40).filter(move |&account| height.is_multiple_of(account));
    let mut batches = BATCHES.clone();
    for (batch, height) in batches.iter_mut().zip(1..) {
        let leaves = list_accounts(height).map(|account| create_leaf(account, height));
        batch.leaves = leaves.map(|leaf| codec::encode(&leaf).into()).collect();
    }
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &batches);
    let ranges = (2..=40).map(|account| FeedRange {
        shard: SHARD,
        reader: Some(FeedReader { account: AccountId(account), key: KEY }),
        first_index: 3,
        last_index: 20,
    });
    send_lookup(&mut history, 0, Lookup::Feeds(ranges.collect()));
    let reply = history.advance_time(SECOND).into_iter().find_map(|effect| match effect {
        Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) => Some(batches),
        _ => None,
    });
    let actual = reply.unwrap().into_iter().map(|batch| {
        let leaves = batch.leaves.iter().map(|leaf| codec::decode::<Leaf>(&leaf.bytes).unwrap());
        (batch.header.header.height, Vec::from_iter(leaves))
    });
    let expected = (1..=HEIGHT).map(|height| {
        let accounts = list_accounts(height)
            .filter(|&account| account > 1 && (3..=20).contains(&(height / account)));
        (height, Vec::from_iter(accounts.map(|account| create_leaf(account, height))))
    });
    assert_eq!(
        Vec::from_iter(actual),
        Vec::from_iter(expected.filter(|(_, leaves)| !leaves.is_empty()))
    );
}

#[test]
fn status_shows_that_the_index_lacks_stored_batches() {
    let disk = MemoryDisk::new();
    append_batches(&mut open_history(&disk), &BATCHES);
    let runs = disk.list_files().unwrap().into_iter().filter(|name| name.ends_with(".index"));
    // A step fills only one gap.
    runs.step_by(2).for_each(|name| disk.remove_file(&name).unwrap());
    let mut history = open_history(&disk);
    let reports = history.advance_time(10 * SECOND).into_iter().filter_map(|effect| match effect {
        Effect::Report(_, qcx_replica::stage::StageReport::History(status)) => {
            Some(status.is_reindexing)
        }
        _ => None,
    });
    let mut actual = Vec::from_iter(reports);
    actual.dedup();
    assert_eq!(actual, [true, false]);
}

fn read_certified_batches(
    batches: &[CertifiedBatch],
) -> Result<usize, qcx_replica::audit::AuditError> {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(qcx_storage::DirectoryDisk::open(&directory).unwrap());
    let mut store = qcx_storage::HistoryStore::open(disk.clone(), 1).unwrap();
    for (height, batch) in (1..).zip(batches) {
        store.append_record(height, &encode_batch(batch)).unwrap();
    }
    let mut history =
        qcx_replica::audit::CertifiedHistory::open(&CONTEXTS[0].genesis, GROUP, disk)?;
    history.process_batches(
        1..=batches.len() as Height,
        Ok::<_, qcx_replica::audit::AuditError>,
        |_| Ok(()),
    )?;
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let paths = descriptors.flat_map(|entry| entry.path().read_link());
    Ok(paths.filter(|path| path.parent() == Some(directory.path())).count())
}

#[test]
fn certified_history_keeps_no_sealed_segment_open() {
    let open_file_count = read_certified_batches(&BATCHES[..3]).unwrap();
    assert_eq!(open_file_count, 0);
}

#[test]
fn certified_history_refuses_a_batch_of_another_chain() {
    let mut batches = BATCHES[..3].to_vec();
    let certificate = &mut batches[2].certificate;
    certificate.header.parent = Digest::ZERO;
    certificate.signatures = sign_by_quorum(&certificate.header);
    assert!(read_certified_batches(&batches).unwrap_err().to_string().contains("does not extend"));
}

#[test]
fn lookups_are_answered_only_as_fast_as_their_replies_are_written() {
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &BATCHES);
    let lookup = Lookup::MarketFeed { shard: SHARD, first_index: 1 };
    (0..200).for_each(|_| send_lookup(&mut history, 0, lookup.clone()));
    let mut total_count = 0;
    while total_count < 200 {
        let mut reply_count = 0;
        for effect in history.advance_time(20 * TICK) {
            match effect {
                Effect::SendToClient(_, NodeMessage::LookupReply { .. }) => reply_count += 1,
                Effect::DeliverAfterWrite(.., input) => {
                    let ReplicaInput::Lookup(input) = *input else {
                        panic!("expected ReplicaInput::Lookup")
                    };
                    history.send_input(input);
                }
                _ => {}
            }
        }
        assert!((1..100).contains(&reply_count), "{reply_count}");
        total_count += reply_count;
    }
}

#[test]
fn no_status_shows_a_complete_history_before_the_scrub_has_found_the_damage() {
    let disk = MemoryDisk::new();
    append_batches(&mut open_history(&disk), &BATCHES);
    let segments = list_segments(&disk);
    disk.corrupt_byte(&segments[segments.len() * 3 / 4], 100);
    let mut history = open_history_with_scrub(&disk, CONTEXTS[0].clone(), Some(10 * SECOND));
    let reports = history.advance_time(5 * SECOND).into_iter().filter_map(|effect| match effect {
        Effect::Report(_, qcx_replica::stage::StageReport::History(status)) => {
            Some((status.is_first_scrub_pending, status.missing_batch_count > 0))
        }
        _ => None,
    });
    let reports = Vec::from_iter(reports);
    assert!(!reports.contains(&(false, false)));
    assert_eq!(reports.last(), Some(&(false, true)));
}

#[test]
fn large_batch_of_one_peer_is_stored_if_another_lacks_it() {
    let mut chain = Chain::new(1);
    let requests = (0..12_000).map(|index: u64| {
        let create_event =
            |offset: u64| crate::chain::create_order(10 + index * 128 + offset, event::Side::Buy);
        chain.sign_request(1, (0..128).map(create_event).collect())
    });
    chain.append_block(requests.collect());
    let records =
        Vec::from_iter(chain.batches.iter().map(|batch| bytes::Bytes::from(encode_batch(batch))));
    assert!(records[1].len() > 16 << 20, "{} bytes", records[1].len());
    let mut history = open_history(&MemoryDisk::new());
    append_batches(&mut history, &chain.batches[..1]);
    history.send_input(HistoryInput::Installed(Box::new(chain.batches[1].certificate.header)));
    // Operator 3 is stopped.
    for _ in 0..30 {
        for effect in history.advance_time(SECOND) {
            match effect {
                Effect::SendToPeer(_, peer, _) if peer.index() < 3 => {
                    let records = records[peer.index()..].to_vec();
                    history.send_input(HistoryInput::Peer(
                        peer,
                        HistoryMessage::Batches { first_height: 2, records },
                    ));
                }
                Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Backfilled { .. })) => {
                    return;
                }
                _ => {}
            }
        }
    }
    panic!("the batch was not stored within 30 s");
}

#[test]
fn local_damage_counts_as_stored_until_the_next_scrub() {
    let disk = MemoryDisk::new();
    let mut history = open_history_with_scrub(&disk, CONTEXTS[0].clone(), Some(TICK));
    append_batches(&mut history, &BATCHES);
    disk.corrupt_byte(&list_segments(&disk)[0], 100);
    for (duration, expected) in [(10 * SECOND, false), (55 * SECOND, true)] {
        let has_gap = history.advance_time(duration).iter().any(|effect| {
            matches!(effect, Effect::Report(_, qcx_replica::stage::StageReport::History(status))
                if status.missing_batch_count > 0)
        });
        assert_eq!(has_gap, expected);
    }
}

/// Returns the heights that an empty disk lacks at the end of its backfill, if all peers lack `gaps`.
fn list_gaps_after_backfill(
    context: ReplicaContext,
    gaps: &[Range<Height>],
    change_batches: impl Fn(usize, &mut Vec<CertifiedBatch>),
) -> Vec<Range<Height>> {
    let peer_batches = OperatorId::ALL.map(|peer| {
        let mut batches = BATCHES.clone();
        batches
            .retain(|batch| !gaps.iter().any(|gap| gap.contains(&batch.certificate.header.height)));
        change_batches(peer.index(), &mut batches);
        batches
    });
    let disk = backfill_empty_disk(context, &peer_batches, create_installation(HEIGHT), None);
    qcx_storage::gap_markers::list_marked_gaps(&disk).unwrap()
}

/// Returns the disk at the end of the backfill. `lost_peer` does not answer.
fn backfill_empty_disk(
    context: ReplicaContext,
    peer_batches: &[Vec<CertifiedBatch>; OPERATOR_COUNT],
    installation: HistoryInput,
    lost_peer: Option<OperatorId>,
) -> MemoryDisk {
    let mut servers = peer_batches.each_ref().map(|batches| {
        let mut server = open_history(&MemoryDisk::new());
        append_batches(&mut server, batches);
        server
    });
    let disk = MemoryDisk::new();
    let mut history = open_history_with_context(&disk, context);
    history.send_input(installation);
    history.send_input(HistoryInput::AwaitBackfill { height: HEIGHT, lost_peer });
    for _ in 0..30_000 {
        for effect in history.advance_time(20 * TICK) {
            match effect {
                Effect::SendToPeer(_, peer, PeerMessage::History(request))
                    if Some(peer) != lost_peer =>
                {
                    servers[peer.index()].send_input(HistoryInput::Peer(peer, request));
                }
                Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Backfilled { .. })) => {
                    return disk;
                }
                _ => {}
            }
        }
        for effect in servers.iter_mut().flat_map(|server| server.advance_time(20 * TICK)) {
            if let Effect::SendToPeer(_, peer, PeerMessage::History(reply)) = effect
                && matches!(reply, HistoryMessage::Batches { .. } | HistoryMessage::Headers { .. })
            {
                history.send_input(HistoryInput::Peer(peer, reply));
            }
        }
    }
    panic!("the backfill did not end within 600 s");
}

#[test]
fn backfill_fetches_the_batches_above_a_gap_that_every_peer_has() {
    for gaps in [[1..2, 100..110], [20..150, 170..298], [50..51, 52..53]] {
        assert_eq!(list_gaps_after_backfill(CONTEXTS[0].clone(), &gaps, |_, _| {}), gaps);
    }
}

/// No chain of headers leads to the batches below the gap.
#[test]
fn backfill_fetches_the_batches_of_a_retired_committee_on_both_sides_of_a_gap() {
    let all_gaps = [1..2, 10..20, 200..290];
    for gaps in all_gaps.windows(1).chain(all_gaps.windows(2)) {
        let context = create_context_after_two_seat_changes();
        assert_eq!(list_gaps_after_backfill(context, gaps, |_, _| {}), gaps);
    }
}

#[test]
fn one_peer_cannot_forge_the_batches_below_a_gap() {
    let (context, gap, expected) = (create_context_after_two_seat_changes(), 10..20, 1..20);
    let gaps = list_gaps_after_backfill(context, &[gap], |peer, batches| match peer {
        1 => {
            for CertifiedBatch { certificate, .. } in &mut batches[..9] {
                certificate.header.state_root = Digest::ZERO;
                certificate.signatures = sign_by_quorum(&certificate.header);
            }
        }
        2 => drop(batches.drain(..9)),
        _ => {}
    });
    assert_eq!(gaps, [expected]);
}

/// One peer's true copy looks like the forgery of `one_peer_cannot_forge_the_batches_below_a_gap`.
#[test]
fn retired_batches_below_a_gap_are_backfilled_only_from_two_peers() {
    let gap = 10..20;
    for (holder_count, expected) in [(1, 1..20), (2, gap.clone())] {
        let context = create_context_after_two_seat_changes();
        let gaps =
            list_gaps_after_backfill(context, std::slice::from_ref(&gap), |peer, batches| {
                batches.drain(..if peer <= holder_count { 0 } else { 9 });
            });
        assert_eq!(gaps, [expected]);
    }
}

/// The requests alternate between the gaps, and most of the responses are empty.
#[test]
fn backfill_fetches_the_batches_of_a_retired_committee_between_many_gaps() {
    let all_gaps = [1..5, 20..30, 60..70, 100..110, 150..160, 200..210];
    for gaps in (2..=all_gaps.len()).flat_map(|gap_count| all_gaps.windows(gap_count)) {
        let context = create_context_after_two_seat_changes();
        assert_eq!(list_gaps_after_backfill(context, gaps, |_, _| {}), gaps);
    }
}

/// Each committee has one faulty member: first seat 1, and after its replacement seat 2.
#[test]
fn digest_of_a_replaced_member_confirms_no_batch() {
    let context = create_context_after_two_seat_changes();
    let (committees, disk) = (context.committees.clone(), MemoryDisk::new());
    let mut history = open_history_with_context(&disk, context);
    history.send_input(create_installation(HEIGHT));
    let mut forgery = BATCHES[0].clone();
    forgery.certificate.header.state_root = Digest::ZERO;
    forgery.certificate.signatures = sign_by_quorum(&forgery.certificate.header);
    for faulty_peer in [1, 2].map(|seat| OperatorId::ALL[seat]) {
        let mut forgery_count = 0;
        for _ in 0..3000 {
            for effect in history.advance_time(20 * TICK) {
                let Effect::SendToPeer(_, peer, PeerMessage::History(request)) = effect else {
                    continue;
                };
                let reply = match request {
                    HistoryMessage::BatchRequest { first_height, .. } => {
                        let is_forged = peer == faulty_peer && first_height == 1;
                        forgery_count += usize::from(is_forged);
                        let records = is_forged.then(|| encode_batch(&forgery).into());
                        HistoryMessage::Batches { first_height, records: Vec::from_iter(records) }
                    }
                    HistoryMessage::HeaderRequest { first_height, .. } => {
                        HistoryMessage::Headers { first_height, headers: Vec::new() }
                    }
                    HistoryMessage::StreamRequest { first_height, .. } => {
                        let is_forged = peer == faulty_peer && first_height == 1;
                        let records = is_forged.then(|| encode_batch(&forgery).into());
                        HistoryMessage::StreamBatches {
                            first_height,
                            records: Vec::from_iter(records),
                        }
                    }
                    HistoryMessage::StreamCredit { .. } => continue,
                    _ => panic!("the backfill sent a response"),
                };
                history.send_input(HistoryInput::Peer(peer, reply));
            }
        }
        assert!(forgery_count > 0, "operator {faulty_peer} received no request");
        let mut chain = CommitteeChain::clone(&committees.get_chain());
        testing::append_test_change(&mut chain, faulty_peer);
        committees.apply_changes(chain.changes()).unwrap();
    }
    let store = qcx_storage::HistoryStore::open_read_only(Arc::new(disk)).unwrap();
    assert!(!store.contains_height(1), "the forged batch was stored");
}

/// Returns `BATCHES` with epoch 1 from `epoch_heights[0]` on, and epoch 2 from `epoch_heights[1]` on.
fn create_batches_of_three_epochs(
    committees: &CommitteeChain,
    epoch_heights: [Height; 2],
) -> Vec<CertifiedBatch> {
    let mut batches = BATCHES.clone();
    let mut parent = batches[0].certificate.header.parent;
    for CertifiedBatch { certificate, block, .. } in &mut batches {
        let header = &mut certificate.header;
        let epoch = epoch_heights.partition_point(|&height| height <= header.height);
        let mut chain = CommitteeChain::from_genesis(&CONTEXTS[0].genesis);
        chain.apply_changes(&committees.changes()[..epoch]).unwrap();
        (header.epoch, header.parent) = (chain.epoch(), parent);
        parent = header.compute_digest();
        let signers = &OperatorId::ALL[..QUORUM];
        certificate.signatures = testing::sign_as_test_committee(&chain, signers, header);
        let vote = &mut Arc::make_mut(block).certificate;
        vote.statement.epoch = chain.epoch();
        vote.signatures = testing::sign_as_test_committee(&chain, signers, &vote.statement);
    }
    batches
}

fn check_backfill_with_random_gaps(seed: u64, lost_peer: Option<OperatorId>) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let context = create_context_after_two_seat_changes();
    let trusted_height = random.random_range(100..280);
    let epoch_heights = [trusted_height, trusted_height + 10];
    let batches = create_batches_of_three_epochs(&context.committees.get_chain(), epoch_heights);
    let shared_heights =
        Vec::from_iter((0..random.random_range(1..12)).map(|_| random.random_range(1..HEIGHT)));
    let peer_gaps = OperatorId::ALL.map(|_| {
        let own_heights = [(); 3].map(|()| random.random_range(1..HEIGHT));
        Vec::from_iter(shared_heights.iter().chain(&own_heights).map(|&height| {
            let max_length = if random.random_ratio(1, 10) { 60 } else { 6 };
            height.saturating_sub(random.random_range(0..max_length))
                ..height + random.random_range(1..max_length)
        }))
    });
    let has_batch = |peer: OperatorId, height| {
        Some(peer) != lost_peer && !peer_gaps[peer.index()].iter().any(|gap| gap.contains(&height))
    };
    let peer_batches = OperatorId::ALL.map(|peer| {
        let stored =
            batches.iter().filter(|batch| has_batch(peer, batch.certificate.header.height));
        Vec::from_iter(stored.cloned())
    });
    // The checkpoint's header or a stored successor authenticates a retired batch of one peer.
    let (mut expected, mut has_successor) = (Vec::new(), true);
    for height in (1..=HEIGHT).rev() {
        let peers = context.operator.peers().into_iter();
        let copy_count = peers.filter(|&peer| has_batch(peer, height)).count();
        has_successor = copy_count >= if has_successor || height >= trusted_height { 1 } else { 2 };
        expected.splice(..0, (!has_successor).then_some(height));
    }
    let installation =
        HistoryInput::Installed(Box::new(batches.last().unwrap().certificate.header));
    let disk = backfill_empty_disk(context, &peer_batches, installation, lost_peer);
    let marked_gaps = qcx_storage::gap_markers::list_marked_gaps(&disk).unwrap();
    let store = qcx_storage::HistoryStore::open_read_only(Arc::new(disk)).unwrap();
    let missing_heights = (1..=HEIGHT).filter(|&height| !store.contains_height(height));
    assert_eq!(Vec::from_iter(missing_heights), expected, "seed {seed}");
    expected.retain(|_| lost_peer.is_none());
    assert_eq!(Vec::from_iter(marked_gaps.into_iter().flatten()), expected, "seed {seed}");
}

#[test]
fn backfill_fetches_every_verifiable_batch_between_uneven_gaps() {
    (0..12).for_each(|seed| check_backfill_with_random_gaps(seed, None));
}

#[test]
fn backfill_after_two_lost_disks_fetches_every_verifiable_batch_between_uneven_gaps() {
    (0..12).for_each(|seed| check_backfill_with_random_gaps(seed, Some(OperatorId::ALL[3])));
}

/// All peers lack heights 1 to 4, and do not answer for later ones, as in an outage of their archives.
#[test]
fn backfill_waits_for_unanswered_heights_above_a_gap() {
    let disk = MemoryDisk::new();
    let mut history = open_history(&disk);
    history.send_input(create_installation(HEIGHT));
    let mut unanswered_count = 0;
    for _ in 0..600 {
        for effect in history.advance_time(SECOND) {
            match effect {
                Effect::SendToPeer(
                    _,
                    peer,
                    PeerMessage::History(HistoryMessage::BatchRequest { first_height: 1, .. }),
                ) => {
                    for response in [
                        HistoryMessage::Headers { first_height: 5, headers: Vec::new() },
                        HistoryMessage::Batches { first_height: 1, records: Vec::new() },
                    ] {
                        history.send_input(HistoryInput::Peer(peer, response));
                    }
                }
                Effect::SendToPeer(..) => unanswered_count += 1,
                Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Backfilled { .. })) => {
                    panic!("the backfill ended without an answer for height 5")
                }
                _ => {}
            }
        }
    }
    assert!(unanswered_count > 0);
    assert_eq!(qcx_storage::gap_markers::list_marked_gaps(&disk).unwrap(), []);
}

#[test]
fn trickle_of_small_batches_is_synced_twice_a_second() {
    let config = HistoryConfig { min_free_bytes: 0, ..HistoryConfig::default() };
    let stage = HistoryStage::open(CONTEXTS[0].clone(), config, Arc::new(MemoryDisk::new()));
    let mut history = Driver::new(HistoryStages::new(stage.unwrap()));
    let mut sync_count = 0;
    for batch in &Chain::new(30).batches {
        history.send_input(HistoryInput::Append(Box::new(batch.clone())));
        sync_count += find_stored_height(&history.advance_time(40 * TICK)).iter().count();
    }
    // The first poll syncs too.
    assert_eq!(sync_count, 3);
    assert_eq!(find_stored_height(&history.advance_time(10 * TICK)), Some(30));
}
