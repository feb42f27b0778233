//! Opens the store and starts the tasks of order entry.

use super::cache::open_cache;
use super::discovery::serve_index_requests;
use super::entry::{AccountEntry, Activation, OrderEntry, ShardFeed};
use super::keys::Key;
use super::pruning::Pruner;
use super::receipts::Receipts;
use super::state::State;
use super::transit::MAX_CONCURRENT_COMPLETIONS;
use crate::clients::ClientRegistry;
use crate::config::GatewayConfig;
use crate::error::{ErrorCode, GatewayError, StoreError};
use crate::tasks::Tasks;
use crate::values::iter_shards;
use futures_util::future::{join_all, select_all};
use qcx_client::Client;
use qcx_protocol::capability::Capability;
use qcx_protocol::{AccountId, SecretKey};
use qcx_storage::disk::{DirectoryDisk, make_private_directory};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, broadcast, mpsc, watch};

const UPDATE_QUEUE_CAPACITY: usize = 256;
const MIN_DISCOVERY_INTERVAL: Duration = Duration::from_millis(100);
/// How long an account's first subscriptions wait for the other shards once one shard has answered.
const SHARD_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

impl OrderEntry {
    pub fn start(
        config: &GatewayConfig,
        sdk: &Client,
        clients: &ClientRegistry,
        receipts: Receipts,
        tasks: &mut Tasks,
    ) -> Result<Arc<Self>, GatewayError> {
        let path = config.data_directory.clone();
        make_private_directory(&path)?;
        let disk = Arc::new(DirectoryDisk::open(&path)?);
        let database = open_cache(disk.clone(), &path, sdk.cluster_id())
            .map_err(|cause| GatewayError::OpenStore { path, cause })?;
        let (activations, activation_receiver) = mpsc::unbounded_channel();
        let start_index_reader = |shard| {
            let (sender, requests) = mpsc::unbounded_channel();
            tasks.spawn(serve_index_requests(sdk.clone(), shard, requests));
            sender
        };
        let entry = Arc::new(Self {
            sdk: sdk.clone(),
            accounts: Default::default(),
            activations,
            index_requests: iter_shards(sdk).map(start_index_reader).collect(),
            database,
            receipts,
            commits: Default::default(),
            completion_permits: Semaphore::new(MAX_CONCURRENT_COMPLETIONS),
            timeout: Duration::from_millis(config.request_timeout_ms.into()),
            history_retention: Duration::from_secs(config.history_retention_s.into()),
            _disk: disk,
        });
        entry.set_account_keys(&clients.borrow().account_keys)?;
        tasks.spawn(entry.clone().follow_active_accounts(activation_receiver));
        tasks.spawn(entry.clone().expire_requests());
        tasks.spawn(entry.clone().commit_store());
        tasks.spawn(Pruner::new(entry.clone(), config, clients).prune_store());
        Ok(entry)
    }

    /// Adds the new accounts, and applies the changed keys. Calls must not be concurrent.
    pub fn set_account_keys(
        &self,
        keys: &BTreeMap<AccountId, SecretKey>,
    ) -> Result<(), StoreError> {
        for (&id, key) in keys {
            let Some(entry) = self.accounts.get(id) else {
                self.add_account(id, key.clone())?;
                continue;
            };
            if self.get_key(id).public_key() != key.public_key() {
                *entry.account.lock() = self.sdk.open_account(id, key.clone());
                entry.key.send_replace(key.clone());
            }
        }
        Ok(())
    }

    fn add_account(&self, id: AccountId, key: SecretKey) -> Result<(), StoreError> {
        let (mut state, mut shards) = (State::load(&self.database, id)?, Vec::new());
        for shard in iter_shards(&self.sdk) {
            let index = state.store.get(Key::FeedIndex(id, shard))?.unwrap_or(0);
            let feed = shards.push_mut(ShardFeed::default());
            feed.set_index(index);
            if self.sdk.genesis().get_initial_rules().has_capability(Capability::Streams) {
                feed.enable_streams();
            }
        }
        state.are_imports_final = self.list_unpublished_labels(id)?.is_empty();
        let entry = AccountEntry {
            account: self.sdk.open_account(id, key.clone()).into(),
            key: watch::Sender::new(key),
            is_started: Default::default(),
            forbidden_shards: Default::default(),
            pruned_shards: Default::default(),
            state: state.into(),
            updates: broadcast::Sender::new(UPDATE_QUEUE_CAPACITY),
            shards,
        };
        self.accounts.insert(id, entry);
        // This fails only while the gateway stops.
        let _ = self.activations.send(Activation::Account(id));
        Ok(())
    }

    /// Starts again whenever the account's key changes.
    async fn run_activation(self: Arc<Self>, activation: Activation) -> Result<(), GatewayError> {
        let (Activation::Account(account) | Activation::Feed(account, _)) = activation;
        let mut key = self.accounts[&account].key.subscribe();
        loop {
            let task = async {
                match activation {
                    Activation::Feed(_, shard) => self.follow_feed(account, shard).await,
                    Activation::Account(_) => loop {
                        tokio::join!(
                            self.discover_feeds(account),
                            tokio::time::sleep(MIN_DISCOVERY_INTERVAL)
                        );
                    },
                }
            };
            tokio::select! {
                result = task => return result,
                _ = key.changed() => {}
            }
        }
    }

    async fn follow_active_accounts(
        self: Arc<Self>,
        mut activations: mpsc::UnboundedReceiver<Activation>,
    ) -> Result<(), GatewayError> {
        let mut feeds = Tasks::new();
        loop {
            tokio::select! {
                Some(result) = feeds.join_next() => return result?,
                Some(activation) = activations.recv() => {
                    feeds.spawn(self.clone().run_activation(activation));
                    match activation {
                        Activation::Account(id) => tokio::spawn(self.clone().start_account(id)),
                        Activation::Feed(id, shard) => {
                            tokio::spawn(self.clone().copy_end_markers(id, shard))
                        }
                    };
                }
            }
        }
    }

    async fn start_account(self: Arc<Self>, account: AccountId) {
        let feeds = &self.accounts[&account].shards;
        let wait_for_answers = || {
            feeds.iter().map(|feed| Box::pin(feed.wait_until(|_| feed.start_index.get().is_some())))
        };
        select_all(wait_for_answers()).await;
        let _ = tokio::time::timeout(SHARD_ANSWER_TIMEOUT, join_all(wait_for_answers())).await;
        for feed in feeds {
            feed.wait_until(|index| Some(&index) >= feed.start_index.get() || feed.has_gap()).await;
        }
        self.accounts[&account].is_started.send_replace(true);
        self.dispatch_calls(account, |_| ());
        tokio::spawn(self.clone().complete_earlier_transfers(account));
        // A later withdrawal then depends only on its own shard and on shard 0.
        select_all(feeds.iter().map(|feed| Box::pin(feed.wait_until(|index| index > 0)))).await;
        while let Err(error) = self.read_earlier_ids(account).await
            && error.code == ErrorCode::Unavailable
        {
            tokio::time::sleep(SHARD_ANSWER_TIMEOUT).await;
        }
        if let Err(error) = self.publish_imported_ids(account).await {
            tracing::error!(%account, %error, "cannot publish the imported client order IDs");
        }
    }
}
