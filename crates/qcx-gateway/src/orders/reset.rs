//! Empties the order store after a disaster recovery, except for the shards that lost no receipt.
//!
//! If a recovery loses a shard's move, no node has the updates before the move, so the store is the
//! only record of their client order IDs.

use super::cache::replace_cache;
use super::database::{Database, split_value};
use super::ids::IdRecord;
use super::keys::{Key, KeyScope, find_key_scope};
use super::store::Store;
use crate::error::{GatewayError, StoreError};
use qcx_protocol::{AccountId, Digest, ShardId, codec};
use qcx_storage::disk::DirectoryDisk;
use std::path::Path;
use std::sync::Arc;

const MAX_BATCH_BYTES: usize = 16 << 20;

/// Leaves only the records of `kept_shards` in the store of a stopped gateway. An interruption
/// leaves the old store or the new one.
pub fn reset_store(
    directory: &Path,
    cluster_id: Digest,
    kept_shards: &[ShardId],
) -> Result<(), GatewayError> {
    let copy =
        |source: &Arc<_>, destination: &Arc<_>| copy_shards(source, destination, kept_shards);
    let reset =
        || replace_cache(Arc::new(DirectoryDisk::open(directory)?), directory, cluster_id, copy);
    reset().map_err(|cause| GatewayError::OpenStore { path: directory.into(), cause })
}

fn copy_shards(
    source: &Arc<Database>,
    destination: &Arc<Database>,
    kept_shards: &[ShardId],
) -> Result<(), StoreError> {
    let [mut reader, mut writer] =
        [source, destination].map(|database| Store::new(database, AccountId::default()));
    let mut list_kept_records = |account, id: &str| {
        let records: Option<Vec<IdRecord>> = reader.get(Key::IdRecords(account, id))?;
        let records = records.into_iter().flatten();
        Ok::<_, StoreError>(Vec::from_iter(records.filter(|it| kept_shards.contains(&it.shard))))
    };
    for entry in source.keyspaces.iter().flat_map(|keyspace| keyspace.iter()) {
        let (key, value) = entry.into_inner()?;
        let is_kept = match find_key_scope(&key) {
            None => false,
            Some(KeyScope::Venue) => true,
            Some(KeyScope::Shard(shard)) => kept_shards.contains(&shard),
            Some(KeyScope::TagId(account, id)) => !list_kept_records(account, id)?.is_empty(),
            Some(KeyScope::IdRecords) => {
                let mut records: Vec<IdRecord> = codec::decode(split_value(&value)?.1)?;
                records.retain(|record| kept_shards.contains(&record.shard));
                if !records.is_empty() {
                    writer.insert_encoded(&key, &codec::encode(&records));
                }
                false
            }
        };
        if is_kept {
            writer.insert_encoded(&key, split_value(&value)?.1);
        }
        if writer.count_uncommitted_bytes() >= MAX_BATCH_BYTES {
            destination.commit_batch(writer.take_changes().as_slice())?;
        }
    }
    destination.commit_batch(writer.take_changes().as_slice())
}
