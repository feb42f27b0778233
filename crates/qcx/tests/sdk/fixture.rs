//! A cluster of two shards in separate groups, with two funded accounts.

pub use qcx_client::*;
pub use qcx_protocol::{event::*, outcome::*, query::*, testing::*, *};
pub use std::time::Duration;

use qcx_cluster::{AuthorityRole, Cluster, ClusterSpec, ProcessMode};

pub const USD: AssetId = AssetId(0);
pub const INITIAL_BALANCE: u64 = 10_000_000;
/// Only a failure reaches it, also on a heavily loaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub client: Client,
    pub maker: Account,
    /// Uses another client than `maker`.
    pub taker: Account,
    /// In shard 0, with a tick and a lot of 1.
    pub pair: Pair,
    pub cluster: Cluster,
    _directory: tempfile::TempDir,
}

pub fn connect_client(cluster: &Cluster) -> Client {
    Client::new(&cluster.genesis, &cluster.topology, ClientConfig::default())
        .unwrap()
        .with_timeout(TIMEOUT)
}

pub fn open_test_account(client: &Client, index: u64) -> Account {
    client.open_account(AccountId(index), derive_test_key("account", index))
}

#[track_caller]
pub fn wait_for_outcome(pending: PendingEvent) -> Outcome {
    pending.wait().unwrap().outcome().clone()
}

pub fn get_available_usd(account: &Account, shard: ShardId) -> Amount {
    let balances = account.get_summary(shard).wait().unwrap().value.balances;
    balances.iter().find(|balance| balance.asset == USD).unwrap().available
}

impl Fixture {
    pub fn start() -> Self {
        let Genesis { assets, markets, .. } = create_test_genesis(2, 2);
        let spec = ClusterSpec { group_count: 2, ..ClusterSpec::new(assets, markets) };
        let (directory, executable) = (tempfile::tempdir().unwrap(), env!("CARGO_BIN_EXE_qcx"));
        let mut cluster =
            Cluster::create(directory.path(), &spec, executable.as_ref(), ProcessMode::Attached)
                .unwrap();
        cluster.start().unwrap();
        let client = connect_client(&cluster);
        let fixture = Self {
            maker: open_test_account(&client, 1),
            taker: open_test_account(&connect_client(&cluster), 2),
            pair: client.find_pair("a0-usd").wait().unwrap(),
            client,
            cluster,
            _directory: directory,
        };
        let amount = Amount::from_integer(INITIAL_BALANCE);
        for (account, shard) in [(1, 0), (1, 1), (2, 0)] {
            let actions = vec![
                Action::Register { owner_key: derive_test_key("account", account).public_key() },
                Action::Deposit { asset: USD, amount },
                Action::Deposit { asset: fixture.pair.base, amount },
            ];
            let outcomes = fixture.execute_approved(AccountId(account), ShardId(shard), actions);
            assert_eq!(outcomes, vec![Outcome::Applied; 3]);
        }
        fixture
    }

    pub fn execute_approved(
        &self,
        account: AccountId,
        shard: ShardId,
        actions: Vec<Action>,
    ) -> Vec<Outcome> {
        let role = match actions[0].authorizer() {
            Authorizer::Custodians => AuthorityRole::Custodian,
            _ => AuthorityRole::Administrator,
        };
        let keys = self.cluster.load_authority_keys(role).unwrap();
        let account = self.client.open_account(account, keys[0].clone());
        let create_event = |action| Event::new(self.client.allocate_number(), action);
        let events: Vec<_> = actions.into_iter().map(create_event).collect();
        let approvals = keys
            .iter()
            .map(|key| account.sign_approval(shard, &events, Timestamp::MAX, key))
            .collect();
        account
            .submit_approved(shard, events, approvals)
            .into_iter()
            .map(wait_for_outcome)
            .collect()
    }

    /// Leaves later clients without an address of `group`.
    pub fn disconnect_group(&mut self, group: GroupId) {
        let nodes = &mut self.cluster.topology.nodes;
        nodes.iter_mut().for_each(|node| node.groups.retain(|&other| other != group));
        nodes.extend(OperatorId::ALL.map(|operator| topology::NodeAddress {
            operator,
            groups: vec![group],
            client_address: String::new(),
            peer_address: String::new(),
        }));
    }

    pub fn place_order(
        &self,
        account: &Account,
        side: Side,
        price: &str,
        quantity: &str,
    ) -> PendingEvent {
        account
            .place_order(&self.pair, self.pair.create_limit_order(side, price, quantity).unwrap())
    }

    #[track_caller]
    pub fn assert_verifies(&self, update: &CertifiedUpdate) {
        assert_eq!(
            update.to_receipt().verify(&Committee::from_genesis(&self.cluster.genesis)),
            Ok(())
        );
    }
}
