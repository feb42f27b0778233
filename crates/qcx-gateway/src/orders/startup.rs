//! Opens the store and starts the tasks of order entry.

use super::cache::open_cache;
use super::entry::{AccountEntry, OrderEntry, ShardFeed};
use super::keys::Key;
use super::pruning::Pruner;
use super::state::State;
use crate::clients::Clients;
use crate::config::GatewayConfig;
use crate::error::GatewayError;
use crate::tasks::Tasks;
use crate::values::iter_shards;
use futures_util::future::{join_all, select_all};
use qcx_client::Client;
use qcx_protocol::AccountId;
use qcx_storage::disk::{DirectoryDisk, make_private_directory};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{broadcast, mpsc};

const UPDATE_QUEUE_CAPACITY: usize = 256;
/// How long an account's first requests wait for the other shards once one shard has answered.
const SHARD_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

impl OrderEntry {
    pub fn start(
        config: &GatewayConfig,
        sdk: &Client,
        clients: &Clients,
        tasks: &mut Tasks,
    ) -> Result<Arc<Self>, GatewayError> {
        let path = config.data_directory.clone();
        make_private_directory(&path)?;
        let disk = Arc::new(DirectoryDisk::open(&path)?);
        let database = open_cache(disk.clone(), &path, sdk.cluster_id())
            .map_err(|cause| GatewayError::OpenStore { path, cause })?;
        let mut accounts = BTreeMap::new();
        for (&id, key) in &clients.account_keys {
            let mut state = State::load(&database, id)?;
            let mut shards = Vec::new();
            for shard in iter_shards(sdk) {
                let index = state.store.get(Key::FeedIndex(id, shard))?.unwrap_or(0);
                shards.push_mut(ShardFeed::default()).set_index(index);
            }
            let entry = AccountEntry {
                key: key.clone(),
                account: Default::default(),
                is_started: Default::default(),
                state: state.into(),
                updates: broadcast::Sender::new(UPDATE_QUEUE_CAPACITY),
                shards,
            };
            accounts.insert(id, entry);
        }
        let (activations, activation_receiver) = mpsc::unbounded_channel();
        let entry = Arc::new(Self {
            sdk: sdk.clone(),
            accounts,
            activations,
            database,
            commits: Default::default(),
            timeout: Duration::from_millis(config.request_timeout_ms.into()),
            _disk: disk,
        });
        for &account in entry.accounts.keys() {
            if !entry.list_unpublished_labels(account)?.is_empty() {
                entry.activate_account(account);
            }
        }
        tasks.spawn(entry.clone().follow_active_accounts(activation_receiver));
        tasks.spawn(entry.clone().expire_requests());
        tasks.spawn(entry.clone().commit_store());
        tasks.spawn(Pruner::new(entry.clone(), config).prune_store());
        Ok(entry)
    }

    async fn follow_active_accounts(
        self: Arc<Self>,
        mut activations: mpsc::UnboundedReceiver<AccountId>,
    ) -> Result<(), GatewayError> {
        let mut feeds = Tasks::new();
        loop {
            tokio::select! {
                Some(result) = feeds.join_next() => return result?,
                Some(account) = activations.recv() => {
                    for shard in iter_shards(&self.sdk) {
                        feeds.spawn(self.clone().follow_feed(account, shard));
                    }
                    tokio::spawn(self.clone().start_account(account));
                }
            }
        }
    }

    /// Holds the account's requests until it has read the feeds of all reachable shards, so that a
    /// client order ID of one shard is not accepted for another.
    async fn start_account(self: Arc<Self>, account: AccountId) {
        let feeds = &self.accounts[&account].shards;
        let wait_for_answers = || {
            feeds.iter().map(|feed| Box::pin(feed.wait_until(|_| feed.start_index.get().is_some())))
        };
        select_all(wait_for_answers()).await;
        let _ = tokio::time::timeout(SHARD_ANSWER_TIMEOUT, join_all(wait_for_answers())).await;
        for feed in feeds {
            feed.wait_until(|index| Some(&index) >= feed.start_index.get()).await;
        }
        self.admit_startup_queue(account);
        self.accounts[&account].is_started.send_replace(true);
        if let Err(error) = self.publish_imported_ids(account).await {
            tracing::error!(%account, %error, "cannot publish the imported client order IDs");
        }
    }
}
