//! Imports what the feeds cannot supply from a store of format version 1: the client order IDs of
//! its untagged events, and its FIX sessions. That store stays in place.

use super::{FIX_KEY_TAGS, MAX_BATCH_BYTES};
use crate::error::StoreError;
use crate::orders::command::{Command, Source};
use crate::orders::database::{Database, split_value};
use crate::orders::ids::{IdRecord, IdUsage};
use crate::orders::keys::{Key, get_marker_tag};
use crate::orders::label::Label;
use crate::orders::state::EventLabel;
use crate::orders::store::Store;
use crate::values::{OrderId, ReceiptId, Time};
use qcx_protocol::event::Event;
use qcx_protocol::{AccountId, Amount, Digest, ShardId, codec};
use qcx_storage::{Disk, WriteAheadLog};
use serde::Deserialize;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

const DATABASE_NAME: &str = "orders";
/// This file exists once a cache has continued the store's FIX sessions.
const IMPORT_MARKER_NAME: &str = "orders.imported";
/// Release 0.2.0 has no marker, but creates this directory after its import. 0.1.0 never does.
const TRADES_DIRECTORY_NAME: &str = "trades";

#[derive(Deserialize)]
enum BindingV1 {
    Active {
        command: Box<Command>,
        source: Source,
        shard: ShardId,
        event: Event,
        _index: Option<u64>,
    },
    Expired {
        order_id: Option<OrderId>,
        receipt_id: Option<ReceiptId>,
    },
}

/// The first fields of an order's state.
type OrderPrefixV1 = (OrderId, Option<Arc<str>>, Option<Source>);
/// The index of an enum's variant that has no fields.
type Variant = u32;
/// The pair, side, type, price, quantity, time in force, expiry and self-trade prevention.
type OrderTermsV1 =
    (String, Variant, Variant, Option<Amount>, Amount, Variant, Option<Time>, Variant);
/// After the terms: the status, six amounts, two times and the last receipt.
type OrderV1 = (OrderPrefixV1, OrderTermsV1, Variant, [Amount; 6], [Time; 2], ReceiptId);
/// The event, the client order IDs of the request and of its target, and the source.
type RequestInfoV1 = (OrderId, [Option<String>; 2], Option<Source>);
type FillV1 = ([Amount; 4], Variant);
/// The kind, request, order, fill, cancelled count and reject reason.
type ReportV1 =
    (Variant, Option<RequestInfoV1>, Option<OrderV1>, Option<FillV1>, Option<u64>, Option<Variant>);
type UpdateV1 = (ReceiptId, Time, Vec<ReportV1>);
/// An account, and keys with their values.
type WalRecordV1<'a> = (AccountId, Vec<[&'a [u8]; 2]>);

/// Keeps a later rebuild of the cache from importing outdated FIX sessions.
pub fn record_import(directory: &Path) -> Result<(), StoreError> {
    if directory.join(DATABASE_NAME).try_exists()? {
        File::create(directory.join(IMPORT_MARKER_NAME))?;
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

/// Does nothing if `directory` has no such store. A cache of a later release has newer FIX sessions.
pub fn import_version_1(
    disk: Arc<dyn Disk>,
    directory: &Path,
    cluster_id: Digest,
    cache: &Arc<Database>,
    has_later_cache: bool,
) -> Result<(), StoreError> {
    let path = directory.join(DATABASE_NAME);
    if !path.try_exists()? {
        return Ok(());
    }
    let is_rebuild = has_later_cache
        || directory.join(IMPORT_MARKER_NAME).try_exists()?
        || directory.join(TRADES_DIRECTORY_NAME).try_exists()?;
    import_store(disk, &path, cluster_id, cache, is_rebuild)
        .map_err(|cause| StoreError::Import(cause.into()))
}

fn import_store(
    disk: Arc<dyn Disk>,
    path: &Path,
    cluster_id: Digest,
    cache: &Arc<Database>,
    is_rebuild: bool,
) -> Result<(), StoreError> {
    let database = Database::open_existing(path, (1, cluster_id))?;
    let mut store = Store::new(cache, AccountId::default());
    let import_entry = |store: &mut Store, key: &[u8], value: &[u8]| {
        if is_rebuild && FIX_KEY_TAGS.contains(&key[0]) {
            Ok(())
        } else {
            import_entry(store, key, value)
        }
    };
    for entry in database.keyspaces.iter().flat_map(|keyspace| keyspace.iter()) {
        let (key, value) = entry.into_inner()?;
        import_entry(&mut store, &key, split_value(&value)?.1)?;
        if store.count_uncommitted_bytes() >= MAX_BATCH_BYTES {
            cache.commit_batch(store.take_changes().as_slice())?;
        }
    }
    // A marker holds its batch's number, and the last log record that the batch includes.
    let markers: Vec<(u64, u64)> = database.list_values(&[get_marker_tag(0)], usize::MAX)?;
    let committed_sequence = markers.last().map_or(0, |marker| marker.1);
    let (_, records) = WriteAheadLog::open(disk)?;
    if records.is_empty() {
        return Err(StoreError::Damaged("the write-ahead log has no records".to_owned()));
    }
    let records = records.iter().filter(|(sequence, _)| *sequence > committed_sequence);
    for (expected, (sequence, record)) in (committed_sequence + 1..).zip(records) {
        if *sequence != expected {
            return Err(StoreError::Damaged(format!("log record {expected} is lost")));
        }
        for [key, value] in codec::decode::<WalRecordV1>(record)?.1 {
            import_entry(&mut store, key, value)?;
        }
    }
    cache.commit_batch(store.take_changes().as_slice())
}

fn import_entry(store: &mut Store, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
    match Key::decode_prunable(key) {
        _ if FIX_KEY_TAGS.contains(&key[0]) => store.insert_encoded(key, value),
        Some((account, key @ Key::IdRecords(_, id))) => {
            let label = match codec::decode(value)? {
                BindingV1::Active { command, source, shard, event, .. } => {
                    let label = Label::new(id.into(), source, &command);
                    let key = Key::EventLabel(account, OrderId { shard, number: event.number });
                    store.insert(
                        key,
                        &EventLabel { label: label.clone(), event: Some(event), tag_count: None },
                    );
                    label
                }
                BindingV1::Expired { order_id, receipt_id } => {
                    let shard = receipt_id.map(|id| id.shard).or(order_id.map(|id| id.shard));
                    let usage = IdUsage::Pruned { order_id, receipt_id };
                    store.insert(key, &vec![IdRecord { shard: shard.unwrap_or_default(), usage }]);
                    Label::from_id(id.into(), None)
                }
            };
            store.insert(Key::UnpublishedId(account, id), &label);
        }
        // An order can outlive the request that placed it.
        Some((account, Key::Order(..))) => {
            let prefix = postcard::from_bytes::<OrderPrefixV1>(value);
            import_event_label(store, account, prefix.map_err(codec::DecodeError::from)?)?;
        }
        // An update that a FIX client has not received outlives its orders.
        Some((account, Key::Update(..))) => {
            for (_, _, order, ..) in codec::decode::<UpdateV1>(value)?.2 {
                if let Some((prefix, ..)) = order {
                    import_event_label(store, account, prefix)?;
                }
            }
        }
        _ => {}
    }
    Ok(())
}

/// Does nothing if the order's request has supplied the label.
fn import_event_label(
    store: &mut Store,
    account: AccountId,
    (order_id, client_order_id, source): OrderPrefixV1,
) -> Result<(), StoreError> {
    let key = Key::EventLabel(account, order_id);
    if let Some(id) = client_order_id
        && store.read_bytes(key, |_| ())?.is_none()
    {
        let label = Label { source, ..Label::from_id(id.clone(), None) };
        store.insert(Key::UnpublishedId(account, &id), &label);
        store.insert(key, &EventLabel { label, event: None, tag_count: None });
    }
    Ok(())
}
