//! The cluster under test, its pairs, and new, funded accounts.

use crate::proxy::{LinkConditions, Proxy};
use crate::testbed::{Route, insert_proxies};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use qcx_client::{Account, Client, ClientConfig, Pair};
use qcx_cluster::*;
use qcx_config::KeyFile;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::genesis::Market;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::*;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

const DEPOSIT_AMOUNT: &str = "1000000000000";
const MAX_CONCURRENT_REGISTRATIONS: usize = 256;

pub struct Venue {
    pub directory: PathBuf,
    /// One pair of each shard in use.
    pub pairs: Vec<Pair>,
    _local_cluster: Option<LocalCluster>,
}

/// The directory is last, so that it is deleted after the nodes are killed.
type LocalCluster = (Cluster, Vec<(Route, Proxy)>, TempDir);

fn create_spec(shard_count: u16) -> ClusterSpec {
    let assets: Vec<_> = (0..shard_count).map(|index| format!("COIN{index}")).collect();
    let markets = (0..shard_count).zip(&assets).map(|(index, base)| Market {
        pair: PairId(index.into()),
        name: format!("{base}-USD"),
        shard: ShardId(index),
        base: AssetId(index.into()),
        quote: AssetId(shard_count.into()),
        tick_size: Amount::ONE,
        lot_size: Amount::ONE,
    });
    let markets = markets.collect();
    ClusterSpec::new([assets, vec!["USD".to_owned()]].concat(), markets)
}

fn connect_sdk(directory: &Path) -> Result<Client> {
    let config = ClientConfig { seed: rand::random(), ..ClientConfig::default() };
    let genesis = qcx_config::load_genesis(&directory.join("genesis.toml"))?;
    let topology = qcx_config::load_topology(&directory.join("topology.toml"))?;
    Ok(Client::new(&genesis, &topology, config)?)
}

impl Venue {
    /// Starts a temporary cluster, with `round_trip` between its nodes and from them to all clients.
    pub fn start(shard_count: u16, round_trip: Duration) -> Result<Self> {
        let (directory, spec) = (tempfile::tempdir()?, create_spec(shard_count));
        let (path, executable) = (directory.path(), find_qcx_executable()?);
        let mut cluster = Cluster::create(path, &spec, &executable, ProcessMode::Attached)?;
        let conditions = LinkConditions { round_trip, loss_probability: 0.0 };
        let (client_topology, proxies) = insert_proxies(&cluster, conditions, |_| false)?;
        qcx_config::save_topology(&path.join("topology.toml"), &client_topology)?;
        cluster.start()?;
        let venue = Self::open(path, shard_count)?;
        Ok(Self { _local_cluster: Some((cluster, proxies, directory)), ..venue })
    }

    /// Uses the first `shard_count` shards of a running cluster.
    pub fn open(directory: &Path, shard_count: u16) -> Result<Self> {
        let markets = connect_sdk(directory)?.get_directory();
        let find_pair = |shard| {
            let pair = markets.iter_pairs().find(|pair| pair.shard == ShardId(shard));
            pair.cloned().with_context(|| format!("--shards: shard {shard} has no genesis pair"))
        };
        let pairs = (0..shard_count).map(find_pair).collect::<Result<_>>()?;
        Ok(Self { directory: directory.to_owned(), pairs, _local_cluster: None })
    }

    pub fn connect_sdk(&self) -> Result<Client> {
        connect_sdk(&self.directory)
    }

    fn get_key_path(&self, account: AccountId) -> PathBuf {
        self.directory.join(format!("keys/account-{account}.key"))
    }

    pub fn open_account(&self, sdk: &Client, account: AccountId) -> Result<Account> {
        Ok(sdk.open_account(account, KeyFile::load(&self.get_key_path(account))?.to_secret_key()))
    }

    /// Registers each account with a new key, and deposits both assets of each pair.
    pub async fn create_accounts(&self, accounts: &[AccountId]) -> Result<()> {
        let cluster = Cluster::open(&self.directory, Path::new(""), ProcessMode::Attached)?;
        let custodian_keys = cluster.load_authority_keys(AuthorityRole::Custodian)?;
        let (sdk, amount) = (self.connect_sdk()?, DEPOSIT_AMOUNT.parse()?);
        let create_account = async |&id: &AccountId| {
            let key = KeyFile::generate();
            key.save(&self.get_key_path(id))?;
            let (account, mut results) = (sdk.open_account(id, key.to_secret_key()), Vec::new());
            for Market { shard, base, quote, .. } in self.pairs.iter().map(Pair::deref) {
                let actions = [
                    Action::Register { owner_key: key.public_key() },
                    Action::Deposit { asset: *base, amount },
                    Action::Deposit { asset: *quote, amount },
                ];
                let events = actions.map(|action| Event::new(sdk.allocate_number(), action));
                let approve = |key| account.sign_approval(*shard, &events, Timestamp::MAX, key);
                let approvals = custodian_keys.iter().map(approve).collect();
                results.extend(account.submit_approved(*shard, events.into(), approvals));
            }
            for result in results {
                let outcome = result.await?.outcome().clone();
                ensure!(outcome == Outcome::Applied, "cannot fund account {id}: {outcome:?}");
            }
            Ok(())
        };
        let results = stream::iter(accounts).map(create_account);
        results.buffer_unordered(MAX_CONCURRENT_REGISTRATIONS).try_collect().await
    }

    /// Returns the number of events that the shards in use have executed.
    pub async fn count_executed_events(&self) -> Result<u64> {
        let sdk = self.connect_sdk()?;
        let reads = self.pairs.iter().map(|pair| sdk.get_markets(pair.shard));
        Ok(futures_util::future::try_join_all(reads).await?.iter().map(|read| read.sequence).sum())
    }
}
