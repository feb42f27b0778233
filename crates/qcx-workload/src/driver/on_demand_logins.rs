//! Implements `LoadOptions::logs_in_on_demand`, which is how a gateway treats its dormant accounts.

use super::LoadError;
use super::origins::OriginIndex;
use super::pending::PendingTable;
use super::worker::Worker;
use qcx_client::{Driver, FeedId, FeedStart};

impl Worker<'_> {
    /// Closes all connections. The accounts with resting orders log in again, to receive their fills.
    pub fn replace_clients(&mut self) -> Result<(), LoadError> {
        let previous = std::mem::replace(&mut self.driver, Driver::with_clock(self.context.clock)?);
        self.submissions = PendingTable::new(self.plan.client_count);
        self.create_clients()?;
        for state in &mut self.origins.states {
            let (origin, core) = (&mut state.origin, self.driver.core_mut(state.client));
            origin.key = core.add_key(self.context.derive_account_key(origin.account));
            let feed = FeedId::Account(origin.shard, origin.account);
            state.suspended_feed_index = previous.core(state.client).get_next_feed_index(feed);
        }
        for row_index in self.plan.preload_rows.clone() {
            self.resume_feed(self.find_origin_index(row_index));
        }
        Ok(())
    }

    /// Logs the account in and subscribes to its feed, unless that has happened.
    pub fn resume_feed(&mut self, index: OriginIndex) {
        let state = &mut self.origins.states[index as usize];
        if let Some(next_index) = state.suspended_feed_index.take() {
            (self.driver.core_mut(state.client))
                .subscribe_account(state.origin, FeedStart::Upcoming(next_index))
                .expect("the previous client accepted the shard, and this one has the key");
        }
    }
}
