//! Arguments that several commands share.

use crate::context::Context;
use crate::report::join_values;
use crate::session::Session;
use anyhow::{Result, bail, ensure};
use qcx_client::{Account, ClientError, Verified};
use qcx_cluster::{AuthorityRole, list_authority_key_paths};
use qcx_config::KeyFile;
use qcx_protocol::query::QueryError;
use qcx_protocol::*;
use qcx_workload::AccountKeys;
use std::collections::BTreeSet;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct AccountArguments {
    /// Account number
    #[arg(long, short, env = "QCX_ACCOUNT")]
    pub account: AccountId,

    /// The account's owner key or one of its API keys [default: <cluster>/keys/account-<ACCOUNT>.key]
    #[arg(long = "key", value_name = "FILE", env = "QCX_KEY")]
    pub key_path: Option<PathBuf>,
}

impl AccountArguments {
    pub fn new(account: AccountId) -> Self {
        Self { account, key_path: None }
    }

    pub fn get_default_key_path(&self, context: &Context) -> PathBuf {
        context.cluster_directory.join(format!("keys/account-{}.key", self.account))
    }

    /// On a local cluster, an account without a key file has the key that `qcx load` gives it.
    pub fn load_key(&self, session: &Session) -> Result<KeyFile> {
        let default_path = self.get_default_key_path(&session.context);
        match &self.key_path {
            Some(path) => Ok(KeyFile::load(path)?),
            None if default_path.exists() => Ok(KeyFile::load(&default_path)?),
            None if session.context.is_local_cluster() => {
                let paths = list_authority_key_paths(
                    &session.context.cluster_directory,
                    AuthorityRole::Custodian,
                );
                let keys = AccountKeys::new(
                    &session.client.cluster_id(),
                    &KeyFile::load(&paths[0])?.to_secret_key(),
                );
                Ok(KeyFile::from_seed(keys.derive_seed(self.account)))
            }
            None => bail!(
                "{} does not exist; pass the account's key file as --key",
                default_path.display()
            ),
        }
    }

    pub fn open_account(&self, session: &Session) -> Result<Account> {
        Ok(session.client.open_account(self.account, self.load_key(session)?.to_secret_key()))
    }

    /// Returns the results of the selected shards in which the key may read the account: at least one.
    pub fn read_shards<T>(
        &self,
        session: &Session,
        selection: &ShardArguments,
        read: impl AsyncFn(&Account, ShardId) -> Result<Verified<T>, ClientError>,
    ) -> Result<Vec<(ShardId, T)>> {
        let (shards, account) = (selection.resolve_shards(session)?, self.open_account(session)?);
        let results =
            session.read_shards(&shards, async |shard| match read(&account, shard).await {
                Err(ClientError::Query(QueryError::Unauthorized)) => Ok(None),
                result => Ok(Some((shard, result?.value))),
            })?;
        let results: Vec<_> = results.into_iter().flatten().collect();
        let scope = if let [shard] = shards[..] { &format!("shard {shard}") } else { "any shard" };
        ensure!(
            !results.is_empty(),
            "account {} is not registered in {scope}, or the key may not read it",
            self.account
        );
        Ok(results)
    }
}

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct ShardArguments {
    /// Select the shard that lists this pair
    #[arg(long)]
    pub pair: Option<String>,

    /// Select a shard by number
    #[arg(long)]
    pub shard: Option<ShardId>,
}

impl ShardArguments {
    /// Returns the selected shard, or every shard.
    pub fn resolve_shards(&self, session: &Session) -> Result<Vec<ShardId>> {
        Ok(match (&self.pair, self.shard) {
            (Some(pair), _) => vec![session.resolve_pair_shard(pair)?],
            (None, Some(shard)) => vec![session.check_shard(shard)?],
            (None, None) => session.list_shards(),
        })
    }

    /// Returns the selected shard, or the venue's only shard.
    pub fn resolve_shard(&self, session: &Session) -> Result<ShardId> {
        match self.resolve_shards(session)?[..] {
            [shard] => Ok(shard),
            ref shards => {
                bail!("the venue has {} shards; select one with --pair or --shard", shards.len())
            }
        }
    }

    /// Returns the selected shard, or the only shard whose genesis pairs trade the asset. Later
    /// listings do not change this default, so a repeated command reaches the same shard.
    pub fn resolve_asset(&self, session: &Session, name: &str) -> Result<(ShardId, AssetId)> {
        let mut shards = self.resolve_shards(session)?;
        if shards.len() > 1 {
            let asset = session.genesis().find_asset(name);
            let markets = session
                .genesis()
                .markets
                .iter()
                .filter(|market| [Some(market.base), Some(market.quote)].contains(&asset));
            shards =
                markets.map(|market| market.shard).collect::<BTreeSet<_>>().into_iter().collect();
        }
        let cause = match shards[..] {
            [shard] => return Ok((shard, session.resolve_asset(shard, name)?)),
            [] => format!("no pair in the genesis file trades {name:?}"),
            _ => format!("{name} trades in shards {}", join_values(shards)),
        };
        bail!("escrow is held per shard, and {cause}; select a shard with --pair or --shard")
    }
}
