//! A replica's start after a disaster recovery does not depend on its old batches.

use crate::archived_backfill::BlockingDisk;
use crate::chain::{CONTEXTS, Chain};
use crate::driver::Driver;
use qcx_protocol::{CommitteeChain, Epoch, OperatorId, testing};
use qcx_replica::history::*;
use qcx_replica::ordering::OrderingInput;
use qcx_replica::{Effect, ReplicaContext, ReplicaInput, SharedCommittees};
use qcx_storage::{HistoryStore, MemoryDisk};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// Stores one batch per epoch, or leaves a gap for `None`. The hash chain breaks after each batch of
/// a nonzero epoch, and before it. The checkpoint is at the last height.
fn start_history(epochs: &[Option<Epoch>], is_archive_unreachable: bool) -> Vec<Effect> {
    let (inner, error_kind) = (MemoryDisk::new(), io::ErrorKind::Other);
    let disk = Arc::new(BlockingDisk { inner, is_blocked: false.into(), error_kind });
    let mut store = HistoryStore::open(disk.clone(), 1).unwrap();
    let mut batches = Chain::new(epochs.len() as u64).batches;
    for (batch, &epoch) in batches.iter_mut().zip(epochs) {
        let Some(epoch) = epoch else { continue };
        let header = &mut batch.certificate.header;
        header.epoch = epoch;
        header.parent.0[0] ^= epoch as u8;
        store.append_record(header.height, &encode_batch(batch)).unwrap();
    }
    store.sync_data().unwrap();
    drop(store);
    let mut chain = CommitteeChain::from_genesis(&CONTEXTS[0].genesis);
    OperatorId::ALL[1..].iter().for_each(|&seat| testing::append_test_change(&mut chain, seat));
    let committees = SharedCommittees::new(chain, OperatorId::ALL[0]);
    let context = ReplicaContext { committees, ..CONTEXTS[0].clone() };
    let config = HistoryConfig { min_free_bytes: 0, ..HistoryConfig::default() };
    let mut history = Driver::new(HistoryStage::open(context, config, disk.clone()).unwrap());
    disk.is_blocked.store(is_archive_unreachable, Ordering::Relaxed);
    history
        .send_input(HistoryInput::Installed(Box::new(batches.pop().unwrap().certificate.header)));
    history.advance_time(Duration::from_secs(10))
}

fn has_halt(effects: &[Effect]) -> bool {
    effects.iter().any(|effect| matches!(effect, Effect::Halt(_)))
}

fn has_backfill_end(effects: &[Effect]) -> bool {
    effects.iter().any(|effect| {
        matches!(
            effect,
            Effect::Deliver(_, ReplicaInput::Ordering(OrderingInput::Backfilled { .. }))
        )
    })
}

/// Release 0.2.0 left such a history on every replica if it recovered beside a newer archive.
#[test]
fn abandoned_batches_of_an_earlier_release_halt_no_replica() {
    let effects = start_history(&[Some(0), Some(3), Some(3)], false);
    assert!(!has_halt(&effects), "a break below the checkpoint halts the replica");
}

#[test]
fn archive_outage_does_not_block_a_rejoin() {
    assert!(has_backfill_end(&start_history(&[Some(3); 3], false)));
    assert!(
        has_backfill_end(&start_history(&[Some(3); 3], true)),
        "the rejoin waits for the archive"
    );
}
