//! Reads what earlier releases have stored in a gateway's directory or in the venue's history.

mod import;
mod publication;

use super::command::Command;
use super::database::{Database, split_value};
use super::ids::IdUsage;
use super::keys::get_keyspace_index;
use super::label::{ImportedEvent, MassCancelOutcome, Metadata, Purpose, derive_part_id};
use super::state::State;
use super::store::Store;
use crate::error::{ApiError, ApiResult, ErrorCode, StoreError};
pub use import::{import_version_1, record_import};
use qcx_client::MarketDirectory;
use qcx_protocol::outcome::RejectReason;
use qcx_protocol::{AccountId, Digest, ShardId};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

/// The first bytes of the keys of FIX sessions, whose format is the same in every release.
const FIX_KEY_TAGS: [u8; 5] = [0x18, 0x19, 0x1a, 0x1e, 0x21];
const MAX_BATCH_BYTES: usize = 16 << 20;

/// Decodes the tags of releases 0.2.0 and 0.3.0 that describe no request of their own.
///
/// Release 0.3.0 wrote a standalone tag as an import from feed index 0. Without a source, it
/// reserves its ID for the shard that the fingerprint holds. With a source, it records a refusal.
pub fn decode_metadata(text: &str) -> Option<Metadata> {
    let (source, fingerprint, target, imported): Metadata<ImportedEvent> =
        serde_json::from_str(text).ok()?;
    let imported = imported?;
    if imported.feed_index > 0 {
        return Some((source, fingerprint, target, Some(Purpose::Import(imported))));
    }
    let shard = fingerprint.filter(|_| source.is_none()).and_then(|shard| shard.try_into().ok());
    Some((None, None, None, Some(Purpose::Reservation { shard: shard.map(ShardId) })))
}

/// Copies the FIX sessions from the cache of format version 2 at `path`. The feeds supply the rest.
/// A damaged cache loses its sessions, as a current one does.
pub fn copy_fix_sessions(
    path: &Path,
    cluster_id: Digest,
    cache: &Arc<Database>,
) -> Result<(), StoreError> {
    // The first pass only reads, so that no session is copied in part.
    match visit_fix_records(path, cluster_id, |_, _| Ok(())) {
        Err(error) if error.is_damage() => {
            tracing::warn!(?path, %error, "the earlier order store has lost its FIX sessions");
            return Ok(());
        }
        result => result?,
    }
    let mut store = Store::new(cache, AccountId::default());
    visit_fix_records(path, cluster_id, |key, value| {
        store.insert_encoded(key, value);
        if store.count_uncommitted_bytes() >= MAX_BATCH_BYTES {
            cache.commit_batch(store.take_changes().as_slice())?;
        }
        Ok(())
    })?;
    cache.commit_batch(store.take_changes().as_slice())
}

fn visit_fix_records(
    path: &Path,
    cluster_id: Digest,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let database = Database::open_existing(path, (2, cluster_id))?;
    for tag in FIX_KEY_TAGS {
        for entry in database.keyspaces[get_keyspace_index(&[tag])].prefix([tag]) {
            let (key, value) = entry.into_inner()?;
            visit(&key, split_value(&value)?.1)?;
        }
    }
    Ok(())
}

impl State {
    /// Whether an earlier release has ended the mass cancel `id`. It used the ID only then.
    pub fn has_legacy_mass_cancel_end(&mut self, id: &str) -> Result<bool, StoreError> {
        let end = Command::LegacyMassCancelEnd { shard: ShardId(0) };
        Ok(self.list_id_records(id)?.iter().any(|record| record.has_command(&end)))
    }

    /// Such an end has no outcome, so this derives it from the parts. All feeds must be current.
    pub fn sum_legacy_mass_cancel(
        &mut self,
        directory: &MarketDirectory,
        id: &str,
    ) -> ApiResult<MassCancelOutcome> {
        let mut outcome = MassCancelOutcome::default();
        for name in BTreeSet::from_iter(directory.iter_pairs().map(|pair| &pair.name)) {
            for record in self.list_id_records(&derive_part_id(id, name))? {
                let IdUsage::Executed(request) = record.usage else { continue };
                match self.load_outcome(id, &request) {
                    Ok(part) => outcome.cancelled_count += part.cancelled_count.unwrap_or(0),
                    Err(ApiError { reason: Some(RejectReason::PairDelisted), .. }) => {}
                    Err(ApiError { code: ErrorCode::Rejected, message, .. }) => {
                        outcome.rejection = Some(format!("orders may remain in {name}; {message}"));
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(outcome)
    }
}
