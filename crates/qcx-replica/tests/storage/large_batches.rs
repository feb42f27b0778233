//! No message limits a batch: its leaves are copied in verified pieces.

use crate::chain::{CONTEXTS, Chain, sign_by_quorum};
use crate::driver::{Driver, HistoryStages, TICK};
use crate::history_records::create_batch;
use bytes::Bytes;
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::*;
use qcx_replica::execution::CertifiedBatch;
use qcx_replica::follower::FollowerMessage;
use qcx_replica::history::*;
use qcx_replica::ordering::OrderingMessage;
use qcx_replica::stage::StageReport;
use qcx_replica::{Effect, PeerMessage};
use qcx_storage::{HistoryStore, MemoryDisk};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

const MAX_SENT_RECORD_BYTES: usize = 64 << 10;
/// A response ends with the record or the group that reaches 1 MiB.
const MAX_MESSAGE_BYTES: usize = (1 << 20) + 2 * MAX_SENT_RECORD_BYTES;
const OWN: OperatorId = OperatorId::ALL[0];

/// The batch at height 2 needs three responses, and the one at height 4 needs one.
static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let mut chain = Chain::new(5);
    for (index, leaf_count) in [(1, 15_001), (3, 1024)] {
        let CertifiedBatch { leaves, certificate, derived, .. } = &mut chain.batches[index];
        (*leaves, *derived) = (create_batch(leaf_count).leaves, None);
        certificate.header.outcomes_root =
            MerkleTree::new(leaves.iter().map(|leaf| hash_leaf(leaf))).root();
        certificate.signatures = sign_by_quorum(&certificate.header);
    }
    assert!(encode_batch(&chain.batches[1]).len() > 2 << 20);
    chain
});

fn open_history(operator: OperatorId, disk: MemoryDisk) -> Driver<HistoryStages> {
    let config = HistoryConfig {
        min_free_bytes: 0,
        min_stream_batch_count: 2,
        max_sent_record_bytes: MAX_SENT_RECORD_BYTES,
        ..HistoryConfig::default()
    };
    let stage = HistoryStage::open(CONTEXTS[operator.index()].clone(), config, Arc::new(disk));
    Driver::new(HistoryStages::new(stage.unwrap()))
}

fn write_chain() -> MemoryDisk {
    let disk = MemoryDisk::new();
    CHAIN.write_history_to(disk.clone());
    disk
}

/// The first `holder_count` peers have the chain. `alter_groups` changes each `Leaves` of operator 1,
/// and returns whether it arrives. Returns the number of invalid responses.
fn copy_history(holder_count: usize, alter_groups: impl Fn(&mut Vec<Bytes>) -> bool) -> u64 {
    let (source, disk) = (write_chain(), MemoryDisk::new());
    let mut history = open_history(OWN, disk.clone());
    let mut peers = OWN.peers().map(|peer| {
        let is_holder = peer.index() <= holder_count;
        open_history(peer, if is_holder { source.copy_contents() } else { MemoryDisk::new() })
    });
    history.send_input(HistoryInput::Installed(Box::new(CHAIN.batches[4].certificate.header)));
    for _ in 0..30_000 {
        for effect in history.advance_time(TICK) {
            match effect {
                Effect::SendToPeer(_, peer, PeerMessage::History(request)) => {
                    peers[peer.index() - 1].send_input(HistoryInput::Peer(OWN, request));
                }
                Effect::Report(_, StageReport::History(status))
                    if status.missing_batch_count == 0 =>
                {
                    history.advance_time(Duration::from_secs(1));
                    let store = HistoryStore::open_read_only(Arc::new(disk)).unwrap();
                    for (height, batch) in (1..).zip(&CHAIN.batches) {
                        assert!(store.read_record(height).unwrap().unwrap() == encode_batch(batch));
                    }
                    return status.invalid_response_count;
                }
                _ => {}
            }
        }
        for (peer, server) in OWN.peers().into_iter().zip(&mut peers) {
            for effect in server.advance_time(TICK) {
                let Effect::SendToPeer(_, _, PeerMessage::History(mut response)) = effect else {
                    continue;
                };
                assert!(codec::encode(&response).len() <= MAX_MESSAGE_BYTES);
                if let (1, HistoryMessage::Leaves { groups, .. }) = (peer.index(), &mut response)
                    && !alter_groups(groups)
                {
                    continue;
                }
                history.send_input(HistoryInput::Peer(peer, response));
            }
        }
    }
    panic!("the copy is incomplete");
}

#[test]
fn batch_above_the_frame_limit_is_backfilled_even_from_its_only_holder() {
    for holder_count in [3, 1] {
        assert_eq!(copy_history(holder_count, |_| true), 0);
    }
}

/// The first leaf index, the siblings and the leaves of an encoded group.
type Group = (u32, Vec<Digest>, Vec<Bytes>);

fn alter_first_group(groups: &mut [Bytes], alter: fn(&mut Group)) {
    let mut group = codec::decode(&groups[0]).unwrap();
    alter(&mut group);
    groups[0] = codec::encode(&group).into();
}

#[test]
fn faulty_peer_neither_corrupts_nor_stalls_the_copy_of_leaves() {
    assert_eq!(copy_history(3, |_| false), 0);
    let alterations: [fn(&mut Vec<Bytes>); 9] = [
        |groups| groups.reverse(),
        |groups| groups.truncate(1),
        |groups| _ = groups.remove(0),
        |groups| groups.insert(0, groups[0].clone()),
        |groups| alter_first_group(groups, |group| group.0 = u32::MAX),
        |groups| alter_first_group(groups, |group| group.1.clear()),
        |groups| alter_first_group(groups, |group| group.2.clear()),
        |groups| alter_first_group(groups, |group| group.2[0] = Bytes::new()),
        |groups| alter_first_group(groups, |group| group.2.push(Bytes::new())),
    ];
    for (index, alter_groups) in alterations.into_iter().enumerate() {
        let invalid_count = copy_history(3, |groups| {
            alter_groups(groups);
            true
        });
        assert!(invalid_count > 0, "alteration {index}");
    }
}

#[test]
fn replica_that_catches_up_and_follower_receive_large_batches_without_leaves() {
    let mut server = open_history(OperatorId::ALL[1], write_chain());
    server.send_input(HistoryInput::ReadChain {
        requester: OWN,
        first_height: 1,
        omits_requests: false,
        held_requests: Default::default(),
    });
    let subscription = PeerMessage::Follower(FollowerMessage::Subscribe { first_height: 1 });
    server.send_input(HistoryInput::Follower(Box::new((PublicKey([1; 32]), subscription))));
    let (mut blocks, mut batches) = (Vec::new(), Vec::new());
    for effect in server.advance_time(Duration::from_secs(1)) {
        match effect {
            Effect::SendToPeer(
                _,
                _,
                PeerMessage::Ordering(OrderingMessage::Chain { blocks: sent, .. }),
            ) => {
                blocks.extend(sent.iter().map(codec::encode));
            }
            Effect::SendToFollower(_, content) => {
                if let PeerMessage::Follower(FollowerMessage::Batches { records, .. }) = content.1 {
                    batches.extend(records.iter().map(|record| decode_batch(record).unwrap()));
                }
            }
            _ => {}
        }
    }
    let expected = Vec::from_iter(CHAIN.batches.iter().map(|batch| codec::encode(&batch.block)));
    assert!(
        blocks == expected && batches.iter().map(|batch| codec::encode(&batch.block)).eq(expected)
    );
    assert!(
        batches.iter().map(|batch| batch.leaves.is_empty()).eq([false, true, false, true, false])
    );
}
