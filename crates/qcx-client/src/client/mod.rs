//! The thread-safe handle for applications.

mod account;
mod custody;
mod feed_source;
mod funding;
mod grants;
mod held_event;
mod numbers;
mod pair_feed;
mod pair_names;
mod refund;
mod settlement;
mod snapshot;
mod subscription;
mod totals;
mod transfer;
mod worker;

pub use account::{Account, PendingEvent};
pub use feed_source::FeedCursor;
pub use funding::{FundedOrder, FundingClaim, FundingPosition};
pub use pair_feed::PairFeed;
pub use subscription::{AccountFeed, BookFeed, MarketFeed};
pub use totals::TotalBalance;
pub use transfer::Transfer;

use crate::*;
use futures_channel::oneshot;
use numbers::NumberAllocator;
use qcx_protocol::committee::CertifiedCommitteeChange;
use qcx_protocol::controls::ShardControls;
use qcx_protocol::market_data::Depth;
use qcx_protocol::message::FeedReader;
use qcx_protocol::message::NodeVersions;
use qcx_protocol::query::{Query, QueryResult, ReadAnswer, ShardCatalog, ShardMarkets};
use qcx_protocol::shard_move::{GroupDefinition, ReadinessCertificate};
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::*;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use worker::{Reply, Worker, WorkerHandle, send_reply};

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node computes 128 KiB of answers at a time, and an answer repeats its readers.
const FEED_READERS_PER_READ: usize = 256;
const OWNER_KEYS_PER_READ: usize = 1024;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Lets blocking code use the SDK: write `.wait()` where async code writes `.await`.
pub trait Wait: Future + Sized {
    /// Blocks the current thread until the future completes.
    fn wait(self) -> Self::Output {
        pollster::block_on(self)
    }
}

impl<F: Future> Wait for F {}

/// A value that two operators signed, with the state that it was read from.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Verified<T> {
    pub value: T,
    pub height: Height,
    pub time: Timestamp,
    pub sequence: Sequence,
}

/// Converts a `Verified<QueryResult>` to the contents of one variant.
macro_rules! extract_result {
    ($verified:expr, $variant:ident) => {
        match $verified {
            Verified { value: QueryResult::$variant(value), height, time, sequence } => {
                Ok(Verified { value, height, time, sequence })
            }
            _ => Err(ClientError::UnexpectedAnswer),
        }
    };
}
use extract_result;

#[derive(Clone, Debug)]
pub struct ClientStatus {
    /// Whether three nodes of every shard are connected.
    pub is_ready: bool,
    pub committee: Committee,
    /// The changes that lead to `committee`, for `ClientConfig::committee_changes`.
    pub committee_changes: Vec<CertifiedCommitteeChange>,
    /// The group of each shard, as far as the client has learned of moves.
    pub shard_groups: Vec<GroupId>,
    /// The needed nodes that are not connected, each with the cause.
    pub disconnected_nodes: Vec<(NodeAddress, String)>,
    pub statistics: ClientStatistics,
}

struct Shared {
    genesis: Genesis,
    cluster_id: Digest,
    markets: Mutex<Arc<MarketDirectory>>,
    numbers: Mutex<NumberAllocator>,
    funding: funding::FundingTables,
    settlements: settlement::RunningSettlements,
    subscription_queue_capacity: usize,
    worker: WorkerHandle,
}

/// A connection to a venue. Clones share one background thread, and dropping the last clone waits
/// until it stops. Its futures need no particular runtime.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    timeout: Duration,
    /// Replaces `timeout`. It is a time of the worker's clock.
    deadline: Option<Timestamp>,
    read_mode: ReadMode,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadMode {
    Current,
    Passive,
    Concealed,
}

impl Client {
    /// Returns at once and connects in the background. Calls wait for the connections they need.
    pub fn new(
        genesis: &Genesis,
        topology: &Topology,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        genesis.validate()?;
        let subscription_queue_capacity = config.subscription_queue_capacity as usize;
        let core = ClientCore::new(genesis, topology, config)?;
        let shared = Shared {
            genesis: genesis.clone(),
            cluster_id: core.committee().cluster_id,
            markets: Mutex::new(Arc::new(MarketDirectory::from_genesis(genesis))),
            numbers: Mutex::default(),
            funding: funding::FundingTables::default(),
            settlements: settlement::RunningSettlements::default(),
            subscription_queue_capacity,
            worker: WorkerHandle::spawn(core).map_err(ClientError::Startup)?,
        };
        Ok(Self {
            shared: Arc::new(shared),
            timeout: DEFAULT_TIMEOUT,
            deadline: None,
            read_mode: ReadMode::Current,
        })
    }

    /// Returns a handle whose reads and submissions have `timeout` instead of `DEFAULT_TIMEOUT`.
    /// A submission takes up to `ClientConfig::expiry_check_timeout` longer to report its result.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, deadline: None, ..self.clone() }
    }

    /// Returns a handle whose calls time out at `deadline`, whenever they start. Its requests expire
    /// by then, even if the process is paused before it has signed them.
    #[must_use]
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        // In this order, a pause between the two readings can only make the deadline earlier.
        let (now, instant) = (self.shared.worker.clock.now(), Instant::now());
        let deadline = now + deadline.saturating_duration_since(instant)
            - instant.saturating_duration_since(deadline);
        Self { deadline: Some(deadline), ..self.clone() }
    }

    /// Returns a handle for monitoring, whose reads make no idle group commit a block. Three nodes
    /// answer from the state that they have. It is no older than any result that this client has
    /// returned, but it can lack an event that another client has just seen execute.
    #[must_use]
    pub fn with_passive_reads(&self) -> Self {
        Self { read_mode: ReadMode::Passive, ..self.clone() }
    }

    /// Returns a handle for the reads that precede an order. On a sealed venue, each also goes to up to
    /// seven other shards of the group, so that it does not name the order's. Passive reads stay passive.
    #[must_use]
    pub fn with_concealed_reads(&self) -> Self {
        let is_passive = self.read_mode == ReadMode::Passive;
        let read_mode = if is_passive { ReadMode::Passive } else { ReadMode::Concealed };
        Self { read_mode, ..self.clone() }
    }

    /// Returns a handle for a call with several steps, which share one timeout.
    fn start_timeout(&self) -> Self {
        Self { deadline: Some(self.get_deadline()), ..self.clone() }
    }

    /// The deadline of a call that starts now.
    fn get_deadline(&self) -> Timestamp {
        self.deadline.unwrap_or_else(|| self.shared.worker.clock.now() + self.timeout)
    }

    fn get_remaining_timeout(&self) -> Duration {
        self.get_deadline() - self.shared.worker.clock.now()
    }

    /// Returns a handle that acts for `account` with `key`. It sends nothing.
    pub fn open_account(&self, account: AccountId, key: SecretKey) -> Account {
        Account::new(self.clone(), account, key)
    }

    pub fn genesis(&self) -> &Genesis {
        &self.shared.genesis
    }

    fn iter_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.genesis().shard_groups.len() as u16).map(ShardId)
    }

    pub fn cluster_id(&self) -> Digest {
        self.shared.cluster_id
    }

    /// Returns an event number: Unix time in microseconds, made strictly increasing.
    pub fn allocate_number(&self) -> OrderNumber {
        self.lock_numbers().allocate_number()
    }

    fn lock_numbers(&self) -> MutexGuard<'_, NumberAllocator> {
        self.shared.numbers.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn call_worker<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Worker, Reply<T>) + Send + 'static,
    ) -> Result<T, ClientError> {
        let (reply, receiver) = oneshot::channel();
        self.shared.worker.send_command(|worker| command(worker, reply));
        receiver.await.unwrap_or(Err(ClientError::Stopped))
    }

    /// Ends the timeout of every event whose `PendingEvent` was dropped. Such an event is no longer
    /// retried and no longer holds back later ones. It can still execute until its request expires.
    pub fn expire_dropped_events(&self) {
        self.shared.worker.send_command(Worker::expire_dropped_events);
    }

    /// Like `expire_dropped_events`, but keeps call order: an event that was sent holds back later
    /// ones until it has executed or its request has expired.
    pub fn stop_dropped_events(&self) {
        self.shared.worker.send_command(Worker::stop_dropped_events);
    }

    /// Completes when the timeout ends, or the client stops.
    async fn wait_for_deadline(&self) {
        let (deadline, (sender, receiver)) = (self.get_deadline(), oneshot::channel());
        self.shared.worker.send_command(move |worker| worker.add_timer(deadline, sender));
        _ = receiver.await;
    }

    /// Follows moved groups and changed addresses. Pending calls and subscriptions continue.
    pub async fn set_topology(&self, topology: Topology) -> Result<(), ClientError> {
        self.call_worker(move |Worker { driver, core_index, .. }, reply| {
            send_reply(reply, driver.set_topology(*core_index, &topology));
        })
        .await
    }

    /// The topology that was last passed to the client or served by the nodes, in any order.
    pub async fn get_topology(&self) -> Result<Topology, ClientError> {
        self.call_worker(|Worker { driver, core_index, .. }, reply| {
            let mut topology = driver.core(*core_index).topology().clone();
            topology.nodes.retain(|node| !node.groups.is_empty());
            send_reply(reply, Ok::<_, ClientError>(topology));
        })
        .await
    }

    pub async fn get_status(&self) -> Result<ClientStatus, ClientError> {
        self.call_worker(|Worker { driver, core_index, .. }, reply| {
            let core = driver.core(*core_index);
            let nodes = core
                .topology()
                .nodes
                .iter()
                .enumerate()
                .filter(|(node, _)| core.is_node_needed(*node));
            let disconnected = nodes.filter_map(|(node, address)| {
                let cause = if !core.is_connected(node) {
                    let error = driver.get_connection_error(*core_index, node);
                    error.map_or("still connecting".to_owned(), ToString::to_string)
                } else if core.is_node_outdated(node) {
                    // Such a node sends a `Welcome` on each connection before it closes it.
                    crate::NodeFault::OutdatedRelease.to_string()
                } else {
                    return None;
                };
                Some((address.clone(), cause))
            });
            let status = ClientStatus {
                is_ready: core.is_ready(),
                committee: core.committee().clone(),
                committee_changes: core.committee_changes().to_vec(),
                shard_groups: core.list_shard_groups(),
                disconnected_nodes: disconnected.collect(),
                statistics: core.statistics(),
            };
            send_reply(reply, Ok::<_, ClientError>(status));
        })
        .await
    }

    /// Blocks until three nodes of every shard are connected. Otherwise it names each failure.
    pub fn wait_until_ready(&self) -> Result<(), ClientError> {
        let deadline = self.get_deadline();
        loop {
            let status = self.get_status().wait()?;
            if status.is_ready {
                return Ok(());
            }
            if self.shared.worker.clock.now() >= deadline {
                let causes = status.disconnected_nodes.iter().map(|(node, cause)| {
                    format!("operator {} at {}: {cause}", node.operator, node.client_address)
                });
                return Err(ClientError::Unreachable(causes.collect()));
            }
            std::thread::sleep(READINESS_POLL_INTERVAL);
        }
    }

    /// Lists each node of the topology with the versions that its current connection has reported.
    pub async fn list_node_versions(
        &self,
    ) -> Result<Vec<(NodeAddress, Option<NodeVersions>)>, ClientError> {
        self.call_worker(|Worker { driver, core_index, .. }, reply| {
            let core = driver.core(*core_index);
            let versions = (0..).map(|node| core.get_node_versions(node));
            _ = reply.send(Ok(core.topology().nodes.iter().cloned().zip(versions).collect()));
        })
        .await
    }

    /// See `ClientCore::requires_protocol`.
    pub async fn requires_protocol(
        &self,
        shard: ShardId,
        version: u32,
    ) -> Result<bool, ClientError> {
        self.call_worker(move |Worker { driver, core_index, .. }, reply| {
            send_reply(reply, driver.core(*core_index).requires_protocol(shard, version));
        })
        .await
    }

    /// See `ClientCore::announce_move`.
    pub async fn announce_move(&self, key: SecretKey, group: GroupId) -> Result<(), ClientError> {
        self.call_worker(move |Worker { driver, core_index, .. }, reply| {
            let core = driver.core_mut(*core_index);
            let key = core.add_key(key);
            send_reply(reply, core.announce_move(key, group));
        })
        .await
    }

    /// Asks the nodes whether the added group could run its shards, and returns what they have
    /// answered so far. See `ClientCore::find_readiness_certificate`.
    pub async fn poll_readiness(
        &self,
        definition: GroupDefinition,
    ) -> Result<Result<ReadinessCertificate, Vec<(GroupId, OperatorId)>>, ClientError> {
        self.call_worker(move |Worker { driver, core_index, .. }, reply| {
            let core = driver.core_mut(*core_index);
            core.request_readiness();
            _ = reply.send(Ok(core.find_readiness_certificate(&definition)));
        })
        .await
    }

    /// Reads state that is no older than the call or any result that this client has returned.
    pub async fn read_state(
        &self,
        shard: ShardId,
        query: Query,
    ) -> Result<Verified<QueryResult>, ClientError> {
        let ReadAnswer { height, time, sequence, result, .. } =
            *self.read_answer(shard, query).await?;
        Ok(Verified { value: result?, height, time, sequence })
    }

    async fn read_answer(
        &self,
        shard: ShardId,
        query: Query,
    ) -> Result<Box<ReadAnswer>, ClientError> {
        let (deadline, mode) = (self.get_deadline(), self.read_mode);
        let answer = self.call_worker(move |worker, reply| {
            worker.start_read(shard, query, deadline, mode, reply)
        });
        answer.await
    }

    /// Reads the epoch of the committee that runs `shard`.
    async fn read_epoch(&self, shard: ShardId) -> Result<Epoch, ClientError> {
        Ok(self.read_answer(shard, Query::Registrations(Vec::new())).await?.epoch)
    }

    pub async fn get_depth(
        &self,
        pair: &Pair,
        max_levels: u32,
    ) -> Result<Verified<Depth>, ClientError> {
        let query = Query::Depth { pair: pair.pair, max_levels };
        extract_result!(self.read_state(pair.shard, query).await?, Depth)
    }

    /// Reads the shard's assets, pairs and trading rules, and adds them to `get_directory`.
    pub async fn get_markets(&self, shard: ShardId) -> Result<Verified<ShardMarkets>, ClientError> {
        let Verified { value: catalog, height, time, sequence } = self.get_catalog(shard).await?;
        Ok(Verified { value: catalog.markets, height, time, sequence })
    }

    /// Like `get_markets`, but also returns each pair's mode and dynamic band.
    pub async fn get_catalog(&self, shard: ShardId) -> Result<Verified<ShardCatalog>, ClientError> {
        let catalog = extract_result!(self.read_state(shard, Query::Catalog).await?, Catalog)?;
        Arc::make_mut(&mut self.lock_directory()).add_catalog(shard, &catalog.value);
        Ok(catalog)
    }

    /// Reads the venue's status, the current authorities and the delisted pairs in one shard.
    pub async fn get_controls(
        &self,
        shard: ShardId,
    ) -> Result<Verified<ShardControls>, ClientError> {
        extract_result!(self.read_state(shard, Query::Controls).await?, ShardControls)
    }

    /// Reads the index of each account's latest update, or 0 if its key may not read it.
    /// `open_account` must have been called with each key. Each chunk of 256 is a separate read.
    pub async fn get_feed_indexes(
        &self,
        shard: ShardId,
        readers: &[FeedReader],
    ) -> Result<Vec<u64>, ClientError> {
        let mut indexes = Vec::with_capacity(readers.len());
        for chunk in readers.chunks(FEED_READERS_PER_READ) {
            let answer = self.read_state(shard, Query::FeedIndexes(chunk.to_vec())).await?;
            indexes.extend(extract_result!(answer, FeedIndexes)?.value);
        }
        Ok(indexes)
    }

    /// Reads whether each of `accounts` is registered. Each chunk of 256 is a separate read.
    pub async fn get_registrations(
        &self,
        shard: ShardId,
        accounts: &[AccountId],
    ) -> Result<Vec<bool>, ClientError> {
        let mut flags = Vec::with_capacity(accounts.len());
        for chunk in accounts.chunks(FEED_READERS_PER_READ) {
            let answer = self.read_state(shard, Query::Registrations(chunk.to_vec())).await?;
            flags.extend(extract_result!(answer, Registrations)?.value);
        }
        Ok(flags)
    }

    /// Reads the owner key of each of `accounts`, or `None` if it is not registered in `shard`.
    /// Each chunk of 1,024 is a separate read.
    pub async fn get_owner_keys(
        &self,
        shard: ShardId,
        accounts: &[AccountId],
    ) -> Result<Vec<Option<PublicKey>>, ClientError> {
        let mut keys = Vec::with_capacity(accounts.len());
        for chunk in accounts.chunks(OWNER_KEYS_PER_READ) {
            let answer = self.read_state(shard, Query::AccountOwners(chunk.to_vec())).await?;
            keys.extend(extract_result!(answer, OwnerKeys)?.value);
        }
        Ok(keys)
    }

    fn lock_directory(&self) -> MutexGuard<'_, Arc<MarketDirectory>> {
        self.shared.markets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The pairs and assets known so far.
    pub fn get_directory(&self) -> Arc<MarketDirectory> {
        self.lock_directory().clone()
    }

    /// Reads the listings of all shards.
    pub async fn refresh_directory(&self) -> Result<Arc<MarketDirectory>, ClientError> {
        let results =
            futures_util::future::join_all(self.iter_shards().map(|shard| self.get_markets(shard)));
        results.await.into_iter().try_for_each(|result| result.map(drop))?;
        Ok(self.get_directory())
    }

    /// Finds an asset by name. If it is not in the directory, the shard's listings are read first.
    pub async fn find_asset(&self, shard: ShardId, name: &str) -> Result<AssetId, ClientError> {
        if self.get_directory().find_asset(shard, name).is_err() {
            self.get_markets(shard).await?;
        }
        self.get_directory().find_asset(shard, name)
    }
}
