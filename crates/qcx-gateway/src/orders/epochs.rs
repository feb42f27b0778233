//! Derives the epoch of each receipt ID from the feed alone, so that all gateways agree on it.
//!
//! A disaster recovery begins a committee epoch above that of every header that it loses. An update
//! after it therefore never has the ID of a lost one. See journal/order-ids-per-shard.md.

use super::keys::Key;
use super::state::State;
use crate::error::StoreError;
use crate::values::ReceiptId;
use qcx_protocol::outcome::AccountUpdate;
use qcx_protocol::{Epoch, ShardId};
use serde::{Deserialize, Serialize};

/// The epochs of one update. A feed changes them at most twice for each committee change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Epochs {
    header_epoch: Epoch,
    /// See `ReceiptId::recovery_epoch`.
    id_epoch: u64,
    /// No sequence number has shown yet whether a recovery or a key rotation began `header_epoch`.
    /// After a rotation, `id_epoch` decreases again with the next sequence number.
    is_provisional: bool,
}

impl Epochs {
    /// Returns the epochs of `update`, which follows the update that has `self`.
    fn derive_next(self, update: &AccountUpdate, header_epoch: Epoch) -> Self {
        let (id_epoch, is_provisional) = match ReceiptId::from_update(update) {
            Some(id) => (id.recovery_epoch, false),
            None if header_epoch == self.header_epoch => return self,
            None => (self.id_epoch.max(header_epoch.into()), true),
        };
        Self { header_epoch, id_epoch, is_provisional }
    }
}

impl State {
    /// Returns each feed index at which the epochs change, in ascending order.
    fn list_epoch_changes(&mut self, shard: ShardId) -> Result<Vec<(u64, Epochs)>, StoreError> {
        Ok(self.store.get(Key::EpochChanges(self.account, shard))?.unwrap_or_default())
    }

    /// Returns the ID of `update`, and stores its epochs. Its predecessor must be applied.
    pub fn identify_update(
        &mut self,
        update: &AccountUpdate,
        feed_index: u64,
        header_epoch: Epoch,
    ) -> Result<ReceiptId, StoreError> {
        let shard = update.shard;
        // No recovery precedes a header of epoch 0, so the usual update needs no read of the store.
        if header_epoch == 0 {
            return Ok(ReceiptId::new(shard, feed_index));
        }
        let mut changes = self.list_epoch_changes(shard)?;
        let previous = changes.iter().rfind(|&&(index, _)| index < feed_index);
        let previous = previous.map_or_else(Epochs::default, |&(_, epochs)| epochs);
        let epochs = previous.derive_next(update, header_epoch);
        if epochs != previous && changes.last().is_none_or(|&(index, _)| index < feed_index) {
            changes.push((feed_index, epochs));
            self.store.insert(Key::EpochChanges(self.account, shard), &changes);
        }
        Ok(ReceiptId { shard, feed_index, recovery_epoch: epochs.id_epoch })
    }

    /// Returns the ID of the applied update `feed_index`.
    pub fn find_receipt_id(
        &mut self,
        shard: ShardId,
        feed_index: u64,
    ) -> Result<ReceiptId, StoreError> {
        let changes = self.list_epoch_changes(shard)?;
        let change = changes.iter().rfind(|&&(index, _)| index <= feed_index);
        let recovery_epoch = change.map_or(0, |(_, epochs)| epochs.id_epoch);
        Ok(ReceiptId { shard, feed_index, recovery_epoch })
    }

    /// Fails if the updates up to `applied_index` prove that the feed has no update `id`.
    pub fn check_not_lost(&mut self, id: ReceiptId, applied_index: u64) -> Result<(), StoreError> {
        let mut changes = self.list_epoch_changes(id.shard)?;
        let is_applied = id.feed_index <= applied_index;
        changes.retain(|(index, epochs)| {
            *index <= id.feed_index && (is_applied || !epochs.is_provisional)
        });
        let later_changes =
            changes.iter().rev().take_while(|(_, epochs)| epochs.id_epoch > id.recovery_epoch);
        later_changes.last().map_or(Ok(()), |&(feed_index, Epochs { id_epoch, .. })| {
            Err(StoreError::Recovered(ReceiptId { feed_index, recovery_epoch: id_epoch, ..id }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::database::Database;
    use super::*;
    use qcx_protocol::outcome::{Record, RemovalCause};
    use qcx_protocol::tag::Tag;
    use qcx_protocol::{AccountId, OrderNumber, PairId, Quantity, RECOVERY_SEQUENCE_STEP};
    use std::sync::Arc;

    /// The update has a sequence number of `recovery_epoch`, or else only another program's tag.
    fn create_update(feed_index: u64, recovery_epoch: Option<u64>) -> AccountUpdate {
        let record = match recovery_epoch {
            Some(epoch) => Record::OrderRemoved {
                sequence: epoch * RECOVERY_SEQUENCE_STEP + feed_index,
                pair: PairId(0),
                order: OrderNumber(1),
                quantity: Quantity(1),
                cause: RemovalCause::Expired,
            },
            None => Record::Tagged {
                number: OrderNumber(feed_index),
                event_tag: Tag { id: "foreign".into(), metadata: String::new() },
                tag_count: feed_index,
            },
        };
        let (shard, account, feed_index) = (ShardId(0), AccountId(1), Some(feed_index));
        AccountUpdate { shard, account, feed_index, records: vec![record], time: None }
    }

    #[test]
    fn rotations_and_recoveries_keep_each_id_and_refuse_each_earlier_epoch() {
        // Epochs 1 and 10 begin with key rotations, and epochs 5 and 9 with recoveries.
        let feed = [
            (0, Some(0), "0-1"),
            (1, None, "0-2-R1"),
            (1, Some(0), "0-3"),
            (1, None, "0-4"),
            (5, None, "0-5-R5"),
            (5, None, "0-6-R5"),
            (9, None, "0-7-R9"),
            (10, Some(9), "0-8-R9"),
            (10, None, "0-9-R9"),
        ];
        let data_directory = tempfile::tempdir().unwrap();
        let database = Arc::new(Database::open(data_directory.path()).unwrap());
        let mut state = State::open_committed(&database, AccountId(1));
        let ids = feed.map(|(.., text)| ReceiptId::parse(text).unwrap());
        for applied_index in 1..=feed.len() as u64 {
            for (&(header_epoch, recovery_epoch, _), id) in feed.iter().zip(ids) {
                if id.feed_index <= applied_index {
                    let update = create_update(id.feed_index, recovery_epoch);
                    let actual = state.identify_update(&update, id.feed_index, header_epoch);
                    assert_eq!(actual.unwrap(), id);
                    for recovery_epoch in 0..id.recovery_epoch {
                        let lost_id = ReceiptId { recovery_epoch, ..id };
                        assert!(state.check_not_lost(lost_id, applied_index).is_err(), "{lost_id}");
                    }
                }
                assert!(state.check_not_lost(id, applied_index).is_ok(), "{id}");
            }
        }
    }
}
