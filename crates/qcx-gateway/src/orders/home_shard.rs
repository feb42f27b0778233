//! Finds the shard that records all client order IDs of an account. It is the shard in which the
//! account was registered first, so it is the same for every gateway and never changes.

use super::entry::OrderEntry;
use super::keys::Key;
use super::state::{State, describe_unknown_outcome};
use crate::error::{ApiResult, ErrorCode, StoreError};
use crate::values::{ReceiptId, Time, iter_shards};
use futures_util::future::{join_all, try_join_all};
use qcx_client::ClientError;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{Outcome, Record};
use qcx_protocol::{AccountId, ShardId, Timestamp, compute_recovery_epoch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Registrations within this time of the first count as simultaneous, and the lowest shard among
/// them is the home shard. `qcx onboard` would otherwise give each account a random one.
const REGISTRATION_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeShard {
    pub shard: ShardId,
    /// False if an earlier release has used IDs in other shards, for which it made no claims.
    pub has_all_ids: bool,
}

/// The first such record of a feed is the registration. Rejections and freezes can precede it.
fn sets_owner_key(record: &Record) -> bool {
    matches!(record, Record::Executed { event, outcome: Outcome::Applied, .. } if matches!(
        event.action,
        Action::Register { .. } | Action::SetOwnerKey { .. }
    ))
}

impl State {
    /// `records` are those of the update `id`.
    pub fn record_registration(
        &mut self,
        id: ReceiptId,
        time: Time,
        records: &[Record],
    ) -> Result<(), StoreError> {
        let key = Key::RegistrationTime(self.account, id.shard);
        let time = records.iter().any(sets_owner_key).then_some(time);
        if id.feed_index == 1 || (time.is_some() && self.store.get(key)? == Some(None::<Time>)) {
            self.store.insert(key, &time);
        }
        Ok(())
    }

    /// The account is registered in `shard`, and its feed is applied up to `last_index`.
    /// Returns `None` if the cache does not prove the time.
    fn find_registration_time(
        &mut self,
        shard: ShardId,
        last_index: u64,
    ) -> Result<Option<Time>, StoreError> {
        if let Some(time) = self.store.get(Key::RegistrationTime(self.account, shard))? {
            return Ok(time);
        }
        // An earlier release reports a registration like a freeze. Funds and orders need one, so
        // the feed's first success is the registration unless the second could be it.
        let mut first_time = None;
        for feed_index in 1..=last_index {
            let update = match self.load_update(ReceiptId::new(shard, feed_index)) {
                Err(StoreError::Pruned(_) | StoreError::MissingRecord) => return Ok(None),
                update => update?,
            };
            for report in update.reports.iter().filter(|report| report.reject_reason.is_none()) {
                if first_time.is_some() {
                    return Ok(
                        first_time.filter(|_| report.funds.is_some() || report.order.is_some())
                    );
                }
                first_time = Some(update.time);
            }
        }
        Ok(first_time)
    }

    pub fn set_home_shard(&mut self, home: HomeShard) {
        if self.home.replace(home) != Some(home) {
            self.store.insert(Key::HomeShard(self.account), &home);
        }
    }
}

impl OrderEntry {
    /// Reads the account's feed in every shard, unless a tag has named the home shard.
    pub(super) async fn determine_home_shard(&self, account: AccountId) -> ApiResult<()> {
        if self.lock_state(account).home.is_some() {
            return Ok(());
        }
        match self.compare_registrations(account).await {
            _ if self.lock_state(account).home.is_some() => Ok(()),
            Ok(()) => Err(ErrorCode::Forbidden
                .with_message(format!("account {account} is not registered in any shard"))),
            Err(error) if error.code == ErrorCode::Forbidden => {
                Err(describe_unknown_outcome(format_args!(
                    "to find the home shard of account {account}, its key needs the read scope in \
                     every shard in which it is registered"
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// A disaster recovery can lose a claim and keep its request, which only that request's feed
    /// then shows. The tags of a recovered shard therefore never replace the read of all feeds.
    pub(super) async fn record_unrecovered_shard(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> Result<(), ClientError> {
        let read_epoch = || async {
            self.sdk.get_markets(shard).await.map(|read| compute_recovery_epoch(read.sequence))
        };
        if *self.recovery_epochs[usize::from(shard.0)].get_or_try_init(read_epoch).await? == 0 {
            self.lock_state(account).unrecovered_shards.insert(shard);
        }
        Ok(())
    }

    /// Returns `None` until this process has followed a feed of `shard`.
    pub(super) fn get_recovery_epoch(&self, shard: ShardId) -> Option<u64> {
        self.recovery_epochs[usize::from(shard.0)].get().copied()
    }

    /// Sets the home shard, unless the account is not registered.
    async fn compare_registrations(&self, account: AccountId) -> ApiResult<()> {
        let mut shards = self.read_all_feeds(account).await?;
        let shard = loop {
            let registrations = self.read_registration_times(account, &shards).await?;
            let Some(end_time) =
                registrations.values().min().map(|&time| time + REGISTRATION_WINDOW)
            else {
                return Ok(());
            };
            let mut simultaneous = registrations.iter().filter(|&(_, &time)| time <= end_time);
            let (&home, &home_time) = simultaneous.next().expect("the first is within the window");
            // Each shard has its own clock. Until these times, its registration would change `home`.
            let others = iter_shards(&self.sdk).filter(|shard| !shards.contains(shard));
            try_join_all(others.map(|shard| {
                let time = if shard < home { end_time } else { home_time - REGISTRATION_WINDOW };
                self.wait_for_shard_time(shard, time)
            }))
            .await?;
            let previous_shards =
                std::mem::replace(&mut shards, self.read_all_feeds(account).await?);
            if shards == previous_shards {
                break home;
            }
        };
        let has_imports = !self.list_unpublished_labels(account)?.is_empty();
        let (mut state, mut has_all_ids) = (self.lock_state(account), true);
        for other in shards.into_iter().filter(|&other| other != shard) {
            let tag_count = state.store.get::<u64>(Key::TagCount(account, other))?;
            has_all_ids &= !has_imports && tag_count.is_none();
        }
        if state.home.is_none() {
            state.set_home_shard(HomeShard { shard, has_all_ids });
        }
        Ok(())
    }

    /// Returns the shards in which the account is registered.
    pub(super) async fn read_all_feeds(&self, account: AccountId) -> ApiResult<Vec<ShardId>> {
        let read_feed = |shard| async move {
            self.synchronize_shard(account, shard).await.map(|summary| summary.map(|_| shard))
        };
        // An error waits for the other feeds, whose tags can name the home shard.
        let results = join_all(iter_shards(&self.sdk).map(read_feed)).await;
        results.into_iter().filter_map(Result::transpose).collect()
    }

    /// Returns once the shard's consensus time is after `time`.
    async fn wait_for_shard_time(&self, shard: ShardId, time: Timestamp) -> ApiResult<()> {
        loop {
            let mut known_time = self.shard_times[usize::from(shard.0)].lock().await;
            if *known_time <= time {
                *known_time = self.sdk.get_markets(shard).await?.time;
            }
            if *known_time > time {
                return Ok(());
            }
            let delay = (time - *known_time).min(REGISTRATION_WINDOW);
            drop(known_time);
            tokio::time::sleep(delay).await;
        }
    }

    async fn read_registration_times(
        &self,
        account: AccountId,
        shards: &[ShardId],
    ) -> ApiResult<BTreeMap<ShardId, Timestamp>> {
        let mut times = BTreeMap::new();
        for &shard in shards {
            let last_index = self.get_feed(account, shard).get_index();
            let cached_time = self.lock_state(account).find_registration_time(shard, last_index)?;
            let time = match cached_time {
                Some(Time(time)) => time,
                // An only registration is compared with no other, so an upper bound suffices.
                _ if shards.len() == 1 => self.get_account(account).get_summary(shard).await?.time,
                _ => self.fetch_registration_time(account, shard).await?,
            };
            times.insert(shard, time);
        }
        Ok(times)
    }

    async fn fetch_registration_time(
        &self,
        account: AccountId,
        shard: ShardId,
    ) -> ApiResult<Timestamp> {
        let mut id = ReceiptId::new(shard, 1);
        loop {
            let receipt = self.get_receipt(account, id).await?;
            if receipt.update.records.iter().any(sets_owner_key) {
                return Ok(receipt.certificate.header.time);
            }
            id.feed_index += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::database::Database;
    use super::super::feed::tests::create_market_directory;
    use super::super::tracker::Tracker;
    use super::*;
    use qcx_protocol::event::Event;
    use qcx_protocol::outcome::RejectReason;
    use qcx_protocol::{Amount, AssetId, OrderNumber, SecretKey};
    use std::sync::Arc;

    #[test]
    fn earlier_cache_gives_the_registration_time_if_its_reports_prove_it() {
        let owner_key = SecretKey::from_seed(&[1; 32]).public_key();
        let registration = &(Action::Register { owner_key }, Outcome::Applied);
        let deposit = &(Action::Deposit { asset: AssetId(0), amount: Amount(1) }, Outcome::Applied);
        let rejection = &(deposit.0.clone(), Outcome::Rejected(RejectReason::UnknownAccount));
        let (source, asset, amount) = (ShardId(1), AssetId(0), Amount(1));
        let outcome = Outcome::TransferredOut { transfer_index: 1, asset_name: "USD".into() };
        let transfer_return = &(Action::TransferBack { source, asset, amount }, outcome);
        for (events, expected_time) in [
            (vec![registration], Some(1)),
            (vec![registration, deposit], Some(1)),
            (vec![rejection, registration, deposit], Some(2)),
            (vec![transfer_return, registration, deposit], None),
        ] {
            let data_directory = tempfile::tempdir().unwrap();
            let database = Arc::new(Database::open(data_directory.path()).unwrap());
            let (account, shard, directory) = (AccountId(1), ShardId(0), create_market_directory());
            let mut state = State::open_committed(&database, account);
            for ((action, outcome), index) in events.iter().zip(1..) {
                let id = ReceiptId::new(shard, index);
                let event = Event::new(OrderNumber(index), action.clone());
                let record = Record::Executed { sequence: index, event, outcome: outcome.clone() };
                let mut tracker = Tracker::new(&mut state, &directory, id, Time(Timestamp(index)));
                tracker.apply_records(&[record]).unwrap();
                let update = tracker.update;
                state.store.insert(Key::Update(account, id), &update);
            }
            state.store.remove(Key::RegistrationTime(account, shard));
            let time = state.find_registration_time(shard, events.len() as u64).unwrap();
            assert_eq!(time.map(|time| time.0.0), expected_time);
        }
    }
}
