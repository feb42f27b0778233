//! A command's SDK client, with errors that map to exit codes.

use crate::context::Context;
use crate::decimals::ShardFormatter;
use crate::failure::{Failure, FailureKind};
use anyhow::{Context as _, Result, bail, ensure};
use futures_util::future::{join_all, select_ok};
use qcx_client::{
    Account, Client, ClientConfig, ClientError, Execution, Pair, ReadTimeout, SubmissionFailure,
    Verified, Wait,
};
use qcx_protocol::controls::ShardControls;
use qcx_protocol::event::Authorizer;
use qcx_protocol::genesis::Authority;
use qcx_protocol::query::ShardMarkets;
use qcx_protocol::receipt::Receipt;
use qcx_protocol::topology::NodeAddress;
use qcx_protocol::*;
use std::time::{Duration, Instant};

pub const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Time to connect to the nodes of a local cluster that `qcx cluster up` did not start.
const STOPPED_CHECK_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Session {
    pub context: Context,
    pub client: Client,
}

impl Session {
    /// Reads the cluster directory. Connections open in the background.
    pub fn open(context: &Context) -> Result<Self> {
        let (genesis, topology) = (context.load_genesis()?, context.load_topology()?);
        let committee_changes = context.load_committees(&genesis)?.changes().to_vec();
        let config =
            ClientConfig { seed: rand::random(), committee_changes, ..ClientConfig::default() };
        let client = Client::new(&genesis, &topology, config)?.with_timeout(context.timeout);
        Ok(Self { context: context.clone(), client })
    }

    pub fn reload_topology(&self) -> Result<()> {
        Ok(self.client.set_topology(self.context.load_topology()?).wait()?)
    }

    pub fn genesis(&self) -> &Genesis {
        self.client.genesis()
    }

    pub fn list_shards(&self) -> Vec<ShardId> {
        (0..self.genesis().shard_groups.len() as u16).map(ShardId).collect()
    }

    pub fn check_shard(&self, shard: ShardId) -> Result<ShardId> {
        let last_shard = self.genesis().shard_groups.len() - 1;
        ensure!(
            usize::from(shard.0) <= last_shard,
            "shard {shard} does not exist; the venue has shards 0 to {last_shard}"
        );
        Ok(shard)
    }

    /// Waits for a quorum of the shard's nodes, whatever the state of other shards.
    pub fn connect_shard(&self, shard: ShardId) -> Result<()> {
        self.connect_any_shard(&[shard])
    }

    /// `shards` is not empty.
    pub fn connect_any_shard(&self, shards: &[ShardId]) -> Result<()> {
        shards.iter().try_for_each(|&shard| self.check_shard(shard).map(drop))?;
        let (shard, start, mut is_stopped) = (shards[0], Instant::now(), None);
        loop {
            // The nodes can serve a later topology at any time.
            let topology = self.client.get_topology().wait()?;
            let groups = topology.list_shard_groups(self.genesis(), shards)?;
            let mut failures = self.client.get_status().wait()?.disconnected_nodes;
            failures.retain(|(node, _)| groups.iter().any(|group| node.groups.contains(group)));
            let count_connected = |group| {
                let is_connected = |node: &&NodeAddress| {
                    node.groups.contains(group)
                        && failures.iter().all(|(failed, _)| failed != *node)
                };
                topology.nodes.iter().filter(is_connected).count()
            };
            let connected_count = groups.iter().map(count_connected).max().unwrap_or(0);
            if connected_count >= QUORUM {
                return Ok(());
            }
            if start.elapsed() >= STOPPED_CHECK_DELAY
                && connected_count == 0
                && *is_stopped.get_or_insert_with(|| self.context.is_stopped_local_cluster())
            {
                bail!(Failure::new(
                    FailureKind::Unavailable,
                    "the local cluster is not running; start it with `qcx cluster up`"
                ));
            }
            if start.elapsed() >= self.context.timeout {
                let mut message = format!(
                    "shard {shard} is unavailable: {connected_count} of its nodes are reachable \
                     and {QUORUM} are required"
                );
                for (node, cause) in failures {
                    message += &format!(
                        "\n  operator {} at {}: {cause}",
                        node.operator, node.client_address
                    );
                }
                bail!(Failure::new(FailureKind::Unavailable, message));
            }
            std::thread::sleep(CONNECT_POLL_INTERVAL);
        }
    }

    /// Runs `read` for all `shards` concurrently, and returns the results in that order.
    pub fn read_shards<T, F>(
        &self,
        shards: &[ShardId],
        read: impl Fn(ShardId) -> F,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        shards.iter().try_for_each(|&shard| self.connect_shard(shard))?;
        let results = join_all(shards.iter().copied().map(read)).wait();
        // The SDK reports a lookup's failures as those of a submission.
        let results = results.into_iter().map(|result| match result {
            Err(ClientError::Submission {
                failure: SubmissionFailure::Unknown { last_refusal },
                ..
            }) => Err(ReadTimeout { last_refusal, ..Default::default() }.into()),
            result => result,
        });
        let results = shards.iter().zip(results).map(|(shard, result)| match result {
            Err(ClientError::ReadTimeout(cause)) => bail!(Failure::new(
                FailureKind::Unavailable,
                format!("cannot read shard {shard}: {cause}")
            )),
            result => result.with_context(|| format!("cannot read shard {shard}")),
        });
        results.collect()
    }

    pub fn read_shard<T, F>(&self, shard: ShardId, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        Ok(self.read_shards(&[shard], |_| read())?.remove(0))
    }

    /// Returns `None` if `number` has not executed, or if the key may not read its outcome.
    pub fn fetch_outcome(
        &self,
        account: &Account,
        shard: ShardId,
        authorizer: Authorizer,
        number: OrderNumber,
    ) -> Result<Option<Execution>> {
        use SubmissionFailure::OutcomeInaccessible;
        self.read_shard(shard, async || {
            match account.get_outcome(shard, authorizer, number).await {
                Err(ClientError::Submission { failure: OutcomeInaccessible, .. }) => Ok(None),
                result => result,
            }
        })
    }

    /// Fetches the certified update of a withdrawal or a transfer's debit from the venue's history.
    /// Returns `None` if `number` is unused. `key` is a custodian's, or may read the account.
    pub fn fetch_debit(
        &self,
        shard: ShardId,
        account: AccountId,
        number: OrderNumber,
        key: SecretKey,
    ) -> Result<Option<Receipt>> {
        let account = self.client.open_account(account, key);
        let read = || account.get_outcome(shard, Authorizer::AccountManagement, number);
        let debit = self.read_shard(shard, read).context(
            "cannot confirm the debit, which needs a custodian's key and a reachable shard",
        )?;
        Ok(debit.map(|execution| execution.to_receipt()))
    }

    /// Reads the current assets, pairs and rules of `shards`, and adds them to the directory.
    pub fn fetch_listings(&self, shards: &[ShardId]) -> Result<Vec<ShardMarkets>> {
        let listings = self.read_shards(shards, |shard| self.client.get_markets(shard))?;
        Ok(listings.into_iter().map(|Verified { value, .. }| value).collect())
    }

    pub fn fetch_controls(&self, shards: &[ShardId]) -> Result<Vec<ShardControls>> {
        let controls = self.read_shards(shards, |shard| self.client.get_controls(shard))?;
        Ok(controls.into_iter().map(|Verified { value, .. }| value).collect())
    }

    /// Returns the current approvers of the first of `shards` that answers.
    pub fn fetch_authority(&self, shards: &[ShardId], authorizer: Authorizer) -> Result<Authority> {
        self.connect_any_shard(shards)?;
        let reads = shards.iter().map(|&shard| Box::pin(self.client.get_controls(shard)));
        let (controls, _) = select_ok(reads).wait().map_err(|error| {
            Failure::new(FailureKind::Unavailable, format!("cannot read the approvers: {error}"))
        })?;
        let authority = controls.value.authorities.get_authority(authorizer);
        authority.cloned().context("the event needs the account's key, not approvals")
    }

    pub fn get_formatter(&self, shard: ShardId) -> ShardFormatter {
        ShardFormatter::new(self.client.get_directory(), shard)
    }

    /// Calls `format`, and again with the shard's current listings if it met an unknown ID.
    pub fn format_values<T>(
        &self,
        shard: ShardId,
        format: impl Fn(&ShardFormatter) -> T,
    ) -> Result<T> {
        let formatter = self.get_formatter(shard);
        let value = format(&formatter);
        if !formatter.has_missed() {
            return Ok(value);
        }
        self.fetch_listings(&[shard])?;
        Ok(format(&self.get_formatter(shard)))
    }

    /// Reads the pair's current listing, because its tick size can change.
    pub fn resolve_market(&self, name: &str) -> Result<Pair> {
        self.read_shard(self.resolve_pair_shard(name)?, || self.client.find_pair(name))
    }

    /// Asks the cluster only for the first use of a name that the genesis lacks.
    pub fn resolve_pair_shard(&self, name: &str) -> Result<ShardId> {
        if let Ok(pair) = self.client.get_directory().find_pair(name) {
            return Ok(pair.shard);
        }
        self.connect_shard(self.genesis().get_name_shard(name))
            .with_context(|| format!("cannot read which shard has the pair {name:?}"))?;
        match self.client.find_pair_shard(name).wait() {
            Ok(shard) => Ok(shard),
            Err(ClientError::ReadTimeout(cause)) => bail!(Failure::new(
                FailureKind::Unavailable,
                format!("cannot read which shard has the pair {name:?}: {cause}")
            )),
            Err(error) => bail!("{error}; `qcx markets` prints the pairs"),
        }
    }

    /// Returns the shard to which the pair name `name` belongs, or `None` if it is unused.
    pub fn fetch_assigned_shard(&self, name: &str) -> Result<Option<ShardId>> {
        let name_shard = self.genesis().get_name_shard(name);
        self.read_shard(name_shard, || self.client.find_assigned_shard(name))
    }

    /// Asks the cluster only for a name that is not in the directory.
    pub fn resolve_asset(&self, shard: ShardId, name: &str) -> Result<AssetId> {
        if self.client.get_directory().find_asset(shard, name).is_err() {
            self.fetch_listings(&[shard])
                .with_context(|| format!("asset {name:?} is not in the genesis file"))?;
        }
        self.client
            .get_directory()
            .find_asset(shard, name)
            .map_err(|error| anyhow::anyhow!("{error} in shard {shard}"))
    }
}
