//! A long gap is copied from all peers at once, over links with a delay and a limited rate.

use crate::chain::{CONTEXTS, Chain};
use crate::driver::{Driver, HistoryStages, TICK};
use bytes::Bytes;
use qcx_protocol::OperatorId;
use qcx_replica::history::*;
use qcx_replica::stage::StageReport;
use qcx_replica::{Effect, PeerMessage};
use qcx_storage::{HistoryStore, MemoryDisk};
use std::collections::VecDeque;
use std::sync::Arc;

const ROUND_TRIP_TICKS: usize = 200;
/// Of each peer's link.
const BYTES_PER_TICK: usize = 4000;
const MAX_TICK_COUNT: usize = 15_000;

fn open_history(operator: OperatorId, disk: MemoryDisk) -> Driver<HistoryStages> {
    let config = HistoryConfig { min_free_bytes: 0, ..HistoryConfig::default() };
    let stage = HistoryStage::open(CONTEXTS[operator.index()].clone(), config, Arc::new(disk));
    Driver::new(HistoryStages::new(stage.unwrap()))
}

/// `alter_records` changes each response of operator 1, and returns whether it arrives. Returns
/// the final status, and the share of the three links' rate that the copy has used.
fn copy_history(
    chain: &Chain,
    alter_records: impl Fn(&mut Vec<Bytes>) -> bool,
) -> (HistoryStatus, f64) {
    let (source, disk, own) = (MemoryDisk::new(), MemoryDisk::new(), OperatorId::ALL[0]);
    chain.write_history_to(source.clone());
    let mut history = open_history(own, disk.clone());
    let mut peers = own.peers().map(|peer| (peer, open_history(peer, source.copy_contents())));
    let mut links: [VecDeque<(usize, HistoryMessage)>; 3] = Default::default();
    let header = chain.batches.last().unwrap().certificate.header;
    history.send_input(HistoryInput::Installed(Box::new(header)));
    for tick in 0..MAX_TICK_COUNT {
        for effect in history.advance_time(TICK) {
            match effect {
                Effect::SendToPeer(_, peer, PeerMessage::History(request)) => {
                    peers[peer.index() - 1].1.send_input(HistoryInput::Peer(own, request));
                }
                Effect::Report(_, StageReport::History(status))
                    if status.missing_batch_count == 0 =>
                {
                    history.advance_time(1000 * TICK);
                    let store = HistoryStore::open_read_only(Arc::new(disk)).unwrap();
                    for (height, batch) in (1..).zip(&chain.batches) {
                        assert!(store.read_record(height).unwrap().unwrap() == encode_batch(batch));
                    }
                    let share = status.appended_bytes as f64 / (3 * BYTES_PER_TICK * tick) as f64;
                    return (*status, share);
                }
                _ => {}
            }
        }
        for ((peer, server), link) in peers.iter_mut().zip(&mut links) {
            for effect in server.advance_time(TICK) {
                let Effect::SendToPeer(_, _, PeerMessage::History(mut response)) = effect else {
                    continue;
                };
                let (HistoryMessage::Batches { records, .. }
                | HistoryMessage::StreamBatches { records, .. }) = &mut response
                else {
                    continue;
                };
                if peer.index() != 1 || alter_records(records) {
                    let idle_at = link.back().map_or(0, |&(arrival, _)| arrival);
                    let duration = records.iter().map(Bytes::len).sum::<usize>() / BYTES_PER_TICK;
                    link.push_back((idle_at.max(tick + ROUND_TRIP_TICKS) + duration, response));
                }
            }
            while let Some((_, response)) = link.pop_front_if(|(arrival, _)| *arrival <= tick) {
                history.send_input(HistoryInput::Peer(*peer, response));
            }
        }
    }
    panic!("the copy is incomplete after {MAX_TICK_COUNT} ticks");
}

#[test]
fn copy_uses_the_links_of_all_three_peers() {
    let (status, share) = copy_history(&Chain::new(24_000), |_| true);
    println!("the copy has used {share:.2} of the links");
    assert!(share >= 0.8, "the copy has used {share} of the links");
    assert_eq!(status.invalid_response_count, 0);
}

#[test]
fn faulty_peer_neither_corrupts_nor_stalls_the_copy() {
    type AlterRecords = fn(&mut Vec<Bytes>) -> bool;
    let faults: [(AlterRecords, bool); 4] = [
        (|_| false, false),
        (
            |records| {
                records.clear();
                true
            },
            false,
        ),
        (
            |records| {
                records.truncate(1);
                true
            },
            false,
        ),
        (
            |records| {
                records.reverse();
                true
            },
            true,
        ),
    ];
    let chain = Chain::new(3000);
    for (alter_records, is_invalid) in faults {
        let (status, _) = copy_history(&chain, alter_records);
        assert_eq!(status.invalid_response_count > 0, is_invalid);
    }
}
