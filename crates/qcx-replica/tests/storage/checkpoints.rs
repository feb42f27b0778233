use crate::chain::{CONTEXTS, Chain, create_order};
use crate::driver::{Driver, TICK};
use bytes::Bytes;
use qcx_protocol::event::Side;
use qcx_protocol::{Height, OperatorId, Timestamp};
use qcx_replica::checkpoints::*;
use qcx_replica::execution::ExecutionInput;
use qcx_replica::history::HistoryInput;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{Effect, PeerMessage, ReplicaInput};
use qcx_storage::names::FileName;
use qcx_storage::{Disk, MemoryDisk};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

type Checkpoints = Driver<CheckpointStage>;

const SECOND: Duration = Duration::from_secs(1);

/// The snapshots at heights 1 to 4. Those above height 1 have several chunks of orders.
static SNAPSHOTS: LazyLock<[Box<Snapshot>; 4]> = LazyLock::new(|| {
    let (mut chain, mut numbers) = (Chain::new(1), 1..);
    std::array::from_fn(|index| {
        if index > 0 {
            let requests = (0..200).map(|_| {
                let orders =
                    numbers.by_ref().take(200).map(|number| create_order(number, Side::Buy));
                chain.sign_request(1, orders.collect())
            });
            chain.append_block(requests.collect());
            // The shard lags until then, and its unpublished leaves would add chunks.
            (0..20).for_each(|_| chain.append_block(Vec::new()));
        }
        let (mut snapshot, height) = (chain.create_snapshot(), index as Height + 1);
        let Snapshot { ordering, execution } = &mut *snapshot;
        [ordering.height, execution.height, execution.header.height] = [height; 3];
        execution.header.time = Timestamp(height * 1_000_000);
        snapshot
    })
});

pub fn open_checkpoints(index: usize, disk: &MemoryDisk) -> (Checkpoints, Option<Height>) {
    let (context, disk) = (CONTEXTS[index].clone(), Arc::new(disk.clone()));
    let (stage, snapshot) =
        CheckpointStage::open(context, CheckpointConfig::default(), disk).unwrap();
    let height = snapshot.map(|Snapshot { ordering, execution }| {
        let expected = &SNAPSHOTS[ordering.height as usize - 1].execution;
        assert!(execution.encode_part(1) == expected.encode_part(1));
        ordering.height
    });
    (Driver::new(stage), height)
}

fn load_height(disk: &MemoryDisk) -> Option<Height> {
    open_checkpoints(0, &disk.copy_contents()).1
}

fn store_checkpoint(stage: &mut Checkpoints, height: Height) -> Vec<Effect> {
    stage.send_input(CheckpointInput::Store(SNAPSHOTS[height as usize - 1].clone()));
    stage.send_input(CheckpointInput::Stored { height });
    stage.advance_time(SECOND)
}

#[test]
fn only_the_last_checkpoint_of_each_retention_interval_is_kept() {
    let disk = Arc::new(MemoryDisk::new());
    // The time of each snapshot, in milliseconds, equals its height.
    let config =
        CheckpointConfig { retention_interval_ms: 3.try_into().unwrap(), ..Default::default() };
    for height in 1..=4 {
        let (stage, _) =
            CheckpointStage::open(CONTEXTS[0].clone(), config.clone(), disk.clone()).unwrap();
        store_checkpoint(&mut Driver::new(stage), height);
    }
    assert!(matches!(
        FileName::list_files(&*disk).unwrap()[..],
        [
            FileName::RetainedCheckpoint { height: 2, .. },
            FileName::Checkpoint { height: 3, .. },
            FileName::Checkpoint { height: 4, .. }
        ]
    ));
}

/// Operator 0 fetches for `tick_count` ticks from peers that hold the checkpoints at `heights`.
/// `filter_message` may alter a peer's message, and returns whether it arrives.
fn run_fetch(
    disk: &MemoryDisk,
    heights: [Height; 3],
    tick_count: usize,
    mut filter_message: impl FnMut(usize, &mut Checkpoints, &mut CheckpointMessage) -> bool,
) -> Vec<ReplicaInput> {
    let operator = OperatorId::ALL[0];
    let (mut client, mut inputs) = (open_checkpoints(0, disk).0, Vec::new());
    let mut servers = [1, 2, 3].map(|index| open_checkpoints(index, &MemoryDisk::new()).0);
    for (server, height) in servers.iter_mut().zip(heights) {
        store_checkpoint(server, height);
    }
    for _ in 0..tick_count {
        client.send_input(CheckpointInput::Fetch { committed_height: 0 });
        for effect in client.advance_time(TICK) {
            let (indexes, message) = match effect {
                Effect::Broadcast(_, PeerMessage::Checkpoint(message)) => (0..3, message),
                Effect::SendToPeer(_, peer, PeerMessage::Checkpoint(message)) => {
                    (peer.index() - 1..peer.index(), message)
                }
                Effect::Deliver(_, input) => {
                    inputs.push(input);
                    continue;
                }
                _ => continue,
            };
            for server in &mut servers[indexes] {
                server.send_input(CheckpointInput::Peer(operator, message.clone()));
            }
        }
        for (server, peer) in servers.iter_mut().zip(operator.peers()) {
            for effect in server.advance_time(TICK) {
                if let Effect::SendToPeer(_, _, PeerMessage::Checkpoint(mut message)) = effect
                    && filter_message(peer.index(), server, &mut message)
                {
                    client.send_input(CheckpointInput::Peer(peer, message));
                }
            }
        }
    }
    inputs
}

fn assert_installed(disk: &MemoryDisk, inputs: &[ReplicaInput], expected: Height) {
    let [
        ReplicaInput::Ordering(OrderingInput::SetDownloading(true)),
        ReplicaInput::History(HistoryInput::Installed(header)),
        ReplicaInput::Execution(ExecutionInput::Install(execution)),
        ReplicaInput::Ordering(OrderingInput::Install(ordering)),
        ReplicaInput::Ordering(OrderingInput::SetDownloading(false)),
    ] = inputs
    else {
        panic!("unexpected inputs: {inputs:?}");
    };
    assert_eq!([header.height, execution.height, ordering.height], [expected; 3]);
    disk.lose_power(0);
    assert_eq!(load_height(disk), Some(expected));
}

#[test]
fn a_checkpoint_is_published_only_once_history_is_durable() {
    let disk = MemoryDisk::new();
    let (mut stage, _) = open_checkpoints(0, &disk);
    store_checkpoint(&mut stage, 1);
    stage.send_input(CheckpointInput::Store(SNAPSHOTS[1].clone()));
    stage.advance_time(SECOND);
    assert_eq!(load_height(&disk), Some(1));
    stage.send_input(CheckpointInput::Stored { height: 2 });
    stage.advance_time(SECOND);
    assert_eq!(load_height(&disk), Some(2));
    assert!(stage.is_idle());
}

#[test]
fn two_checkpoints_are_kept_and_a_corrupt_one_is_skipped() {
    let disk = MemoryDisk::new();
    let (mut stage, _) = open_checkpoints(0, &disk);
    (1..=3).for_each(|height| drop(store_checkpoint(&mut stage, height)));
    let [older, newer] = &disk.list_files().unwrap()[..] else { panic!("{disk:?}") };
    assert_eq!(load_height(&disk), Some(3));
    disk.corrupt_byte(newer, 100_000);
    assert_eq!(load_height(&disk), Some(2));
    disk.corrupt_byte(older, 0);
    assert_eq!(load_height(&disk), None);
}

#[test]
fn a_failed_sync_halts_and_a_full_disk_skips_the_checkpoint() {
    for sync_count in 0..5 {
        let disk = MemoryDisk::new();
        let (mut stage, _) = open_checkpoints(0, &disk);
        store_checkpoint(&mut stage, 1);
        let is_sync_failure = sync_count < 4;
        if is_sync_failure {
            disk.fail_syncs_after(sync_count)
        } else {
            disk.set_capacity(Some(1 << 20))
        }
        let effects = store_checkpoint(&mut stage, 2);
        assert_eq!(matches!(effects.last(), Some(Effect::Halt(_))), is_sync_failure);
        disk.lose_power(sync_count);
        assert_eq!(load_height(&disk), Some(1));
    }
}

#[test]
fn a_byzantine_or_stalling_peer_does_not_delay_a_download() {
    let faults: [fn(&mut CheckpointMessage) -> bool; 3] = [
        |_| false,
        |message| matches!(message, CheckpointMessage::Offers(_)),
        |message| {
            if let CheckpointMessage::Chunk { bytes, .. } = message {
                *bytes = vec![1; bytes.len()].into();
            }
            true
        },
    ];
    for (fault, claimed_height) in faults.into_iter().flat_map(|fault| [(fault, 3), (fault, 4)]) {
        let disk = MemoryDisk::new();
        let inputs = run_fetch(&disk, [claimed_height, 3, 3], 300, |peer, _, message| {
            peer != 1 || fault(message)
        });
        assert_installed(&disk, &inputs, 3);
    }
}

#[test]
fn one_signer_is_not_trusted_even_if_it_repeats_its_offer() {
    let inputs = run_fetch(&MemoryDisk::new(), [2, 3, 4], 500, |_, _, message| {
        if let CheckpointMessage::Offers(offers) = message {
            offers.push(offers[0].clone());
        }
        true
    });
    assert!(inputs.is_empty());
}

#[test]
fn a_download_survives_message_loss_and_the_removal_of_its_checkpoint() {
    let (disk, mut chunk_counts) = (MemoryDisk::new(), [0; 4]);
    let inputs = run_fetch(&disk, [2; 3], 1010, |peer, server, message| match message {
        CheckpointMessage::Offers(offers) => offers[0].manifest.height == 2,
        _ => {
            chunk_counts[peer] += 1;
            if chunk_counts[peer] <= 2 {
                store_checkpoint(server, 2 + chunk_counts[peer]);
            }
            chunk_counts[peer] > 2
        }
    });
    assert_installed(&disk, &inputs, 2);
}

/// Peer 1 offers the checkpoint at height 3 and sends a chunk only in answer to every 12th request,
/// which is about every 2 s. Each peer offers only its newest checkpoint.
fn run_slow_fetch(
    filter_honest_chunk: fn(&mut Checkpoints, &mut Bytes) -> bool,
) -> Vec<ReplicaInput> {
    let mut request_count = 0;
    run_fetch(&MemoryDisk::new(), [3; 3], 5500, |peer, server, message| match message {
        CheckpointMessage::Chunk { .. } if peer == 1 => {
            request_count += 1;
            request_count % 12 == 0
        }
        CheckpointMessage::Chunk { height: 3, bytes, .. } => filter_honest_chunk(server, bytes),
        CheckpointMessage::Offers(offers) => {
            offers.truncate(1);
            true
        }
        _ => true,
    })
}

#[test]
fn a_download_is_replaced_once_two_peers_lack_its_checkpoint() {
    let inputs = run_slow_fetch(|server, bytes| {
        server.send_input(CheckpointInput::Store(SNAPSHOTS[3].clone()));
        server.send_input(CheckpointInput::Stored { height: 4 });
        bytes.clear();
        true
    });
    assert!(inputs.iter().any(|input| {
        matches!(input, ReplicaInput::Ordering(OrderingInput::Install(state)) if state.height == 4)
    }));
}

#[test]
fn a_slow_download_does_not_suspend_the_fetching_of_blocks() {
    let inputs = run_slow_fetch(|_, _| false);
    assert!(
        matches!(inputs[..], [_, ReplicaInput::Ordering(OrderingInput::SetDownloading(false))]),
        "{inputs:?}"
    );
}

/// Each write lasts four snapshots, and the writes of the two replicas start two snapshots apart.
#[test]
fn replicas_that_skip_snapshots_regularly_offer_the_same_checkpoint() {
    let mut stages = [1, 2].map(|index| open_checkpoints(index, &MemoryDisk::new()).0);
    let mut last_match_height = 0;
    for height in 1..100 {
        let mut snapshot = SNAPSHOTS[0].clone();
        snapshot.ordering.height = height;
        snapshot.execution.height = height;
        snapshot.execution.header.time = Timestamp::ZERO + 3 * SECOND * height as u32;
        let [first, second] = [0, 1].map(|index| {
            let stage = &mut stages[index];
            stage.send_input(CheckpointInput::Store(snapshot.clone()));
            if height % 4 == 2 * index as Height {
                stage.send_input(CheckpointInput::Stored { height });
            }
            let request = CheckpointMessage::OfferRequest;
            stage.send_input(CheckpointInput::Peer(OperatorId::ALL[0], request));
            let offers = stage.advance_time(SECOND).into_iter().flat_map(|effect| match effect {
                Effect::SendToPeer(
                    _,
                    _,
                    PeerMessage::Checkpoint(CheckpointMessage::Offers(offers)),
                ) => offers,
                _ => Vec::new(),
            });
            Vec::from_iter(offers.map(|offer| offer.manifest.height))
        });
        if first.iter().any(|offered_height| second.contains(offered_height)) {
            last_match_height = height;
        }
        assert!(height <= last_match_height + 16, "no match since height {last_match_height}");
    }
}
