//! Lookups in single records: their proofs, the bytes that they read, damage and format version 1.

use crate::chain::{CONTEXTS, Chain, SHARD};
use crate::driver::{Driver, HistoryStages};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::message::{Lookup, NodeMessage, ProvenLeaves};
use qcx_protocol::outcome::{AccountUpdate, Leaf, Outcome, Record};
use qcx_protocol::*;
use qcx_replica::execution::CertifiedBatch;
use qcx_replica::history::*;
use qcx_replica::{ConnectionId, Effect, ReplicaInput};
use qcx_storage::{Disk, HistoryStore, MemoryDisk};
use std::sync::Arc;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const ACTION: Action = Action::CollectFees { asset: AssetId(0) };

/// Leaf `n` belongs to account `n`. Every 150th leaf exceeds the size of a group.
pub fn create_batch(leaf_count: u64) -> CertifiedBatch {
    let mut batch = Chain::new(1).batches.remove(0);
    let leaves = (0..leaf_count).map(|index| {
        let records = (0..if index % 150 == 149 { 2000 } else { 1 + index % 20 }).map(|number| {
            let event = Event::new(OrderNumber(number), ACTION);
            Record::Executed { sequence: number, event, outcome: Outcome::Applied }
        });
        let (account, records) = (AccountId(index), records.collect());
        Leaf::Account(AccountUpdate {
            shard: SHARD,
            account,
            feed_index: Some(1),
            records,
            time: None,
        })
    });
    batch.leaves = leaves.map(|leaf| codec::encode(&leaf).into()).collect();
    batch.certificate.header.outcomes_root =
        MerkleTree::new(batch.leaves.iter().map(|leaf| hash_leaf(leaf))).root();
    batch
}

fn open_history(disk: &MemoryDisk, record: &[u8]) -> Driver<HistoryStages> {
    HistoryStore::open(Arc::new(disk.clone()), 0).unwrap().append_record(1, record).unwrap();
    let config = HistoryConfig { memtable_entry_count: 1, ..HistoryConfig::default() };
    let stage = HistoryStage::open(CONTEXTS[0].clone(), config, Arc::new(disk.clone())).unwrap();
    let mut history = Driver::new(HistoryStages::new(stage));
    history.advance_time(SECOND);
    history
}

/// Returns whether the lookup was answered, and checks the answer.
fn check_outcome(history: &mut Driver<HistoryStages>, batch: &CertifiedBatch, index: u64) -> bool {
    let lookup = Lookup::Outcome {
        shard: SHARD,
        account: AccountId(index),
        key: PublicKey([0; 32]),
        authorizer: ACTION.authorizer(),
        number: OrderNumber(0),
    };
    let connection = ConnectionId { frontend_index: 0, serial: 0 };
    history.send_input(LookupInput::Lookup { connection, call: 0, lookup, executed_height: 1 });
    let mut effects = history.advance_time(SECOND);
    for effect in effects.extract_if(.., |effect| matches!(effect, Effect::DeliverAfterWrite(..))) {
        if let Effect::DeliverAfterWrite(.., input) = effect
            && let ReplicaInput::Lookup(input) = *input
        {
            history.send_input(input);
        }
    }
    effects.into_iter().any(|effect| {
        let Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) = effect else {
            return false;
        };
        let [ProvenLeaves { header, leaves }] = &batches[..] else { panic!("{batches:?}") };
        assert_eq!((header, &leaves[0].bytes), (&batch.certificate, &batch.leaves[index as usize]));
        assert!(leaves[0].proof.verify(&leaves[0].bytes, &header.header.outcomes_root));
        true
    })
}

#[test]
fn every_leaf_is_proven_in_both_format_versions() {
    for leaf_count in [1, 2, 3, 64, 65, 67, 150, 151, 700] {
        let batch = create_batch(leaf_count);
        let fields = (&batch.certificate, &batch.leaves, &batch.block, &batch.invalid_indexes);
        let version_1 = lz4_flex::block::compress_prepend_size(&codec::encode(&fields));
        for record in [version_1, encode_batch(&batch)] {
            assert!(codec::encode(&decode_batch(&record).unwrap()) == codec::encode(&batch));
            let mut history = open_history(&MemoryDisk::new(), &record);
            assert!((0..leaf_count).all(|index| check_outcome(&mut history, &batch, index)));
        }
    }
}

#[test]
fn a_lookup_reads_a_few_pages_of_a_large_batch() {
    let (batch, disk) = (create_batch(30_000), MemoryDisk::new());
    let mut history = open_history(&disk, &encode_batch(&batch));
    assert!(disk.get_used_bytes() > 4 << 20);
    for index in (0..30_000).step_by(149) {
        let initial_bytes = disk.get_read_bytes();
        assert!(check_outcome(&mut history, &batch, index));
        assert!((1..40 << 10).contains(&(disk.get_read_bytes() - initial_bytes)), "leaf {index}");
    }
}

#[test]
fn no_damaged_byte_of_a_record_changes_an_answer() {
    let batch = create_batch(3);
    let record = encode_batch(&batch);
    let mut refusal_count = 0;
    // The second range is the record's entry in the segment's table.
    let table_offset = (record.len() + 16).next_multiple_of(4096);
    for offset in (0..700).chain(table_offset..table_offset + 16) {
        let disk = MemoryDisk::new();
        let mut history = open_history(&disk, &record);
        let name = disk.list_files().unwrap().into_iter().find(|name| name.ends_with(".history"));
        disk.corrupt_byte(&name.unwrap(), offset as u64);
        refusal_count += usize::from(!check_outcome(&mut history, &batch, 1));
    }
    assert!((400..716).contains(&refusal_count), "{refusal_count}");
}
