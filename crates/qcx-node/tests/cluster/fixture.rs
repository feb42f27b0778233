//! A venue of two shards in two groups, and a trader that checks its results.

use qcx_client::{Account, Client, ClientConfig, Execution, Pair, PendingEvent, Wait};
use qcx_cluster::{PortReservation, reserve_ports};
use qcx_config::KeyFile;
use qcx_node::{Node, NodeConfig};
use qcx_protocol::event::{Action, Event, Side};
use qcx_protocol::outcome::Outcome;
use qcx_protocol::testing::{create_test_genesis, derive_test_key, derive_test_seed};
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::*;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Only turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn fetch_endpoint(address: SocketAddr, path: &str) -> std::io::Result<String> {
    qcx_cluster::fetch_endpoint(&address.to_string(), path)
}

/// Blocks while four other tests have clusters. Nodes in one process share the kernel's locks for
/// memory maps and descriptors, so dozens that start at once stall one another for seconds.
fn acquire_test_permit() {
    static PERMITS: Semaphore = Semaphore::const_new(4);
    thread_local! {
        static PERMIT: SemaphorePermit<'static> = {
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            runtime.block_on(PERMITS.acquire()).unwrap()
        };
    }
    PERMIT.with(|_| {});
}

pub struct TestCluster {
    pub nodes: [Option<Node>; OPERATOR_COUNT],
    pub configs: [NodeConfig; OPERATOR_COUNT],
    pub genesis: Genesis,
    pub directory: TempDir,
    _ports: Vec<PortReservation>,
}

impl TestCluster {
    /// Writes the files, but neither initializes nor starts a node.
    pub fn create() -> Self {
        acquire_test_permit();
        let _ = tracing_subscriber::fmt().with_test_writer().with_thread_names(true).try_init();
        let (directory, ports) = (TempDir::new().unwrap(), reserve_ports(12).unwrap());
        let genesis = Genesis { checkpoint_interval: 2_000, ..create_test_genesis(2, 2) };
        let configs = std::array::from_fn(|index| {
            let [client, peer, status] = [0, 1, 2].map(|offset| ports[3 * index + offset].address);
            let path = directory.path().join(format!("operator-{index}/node.toml"));
            NodeConfig::new(client, peer, status).save(&path).unwrap();
            let mut config = NodeConfig::load(&path).unwrap();
            config.threads.core_count = NonZeroU16::new(4);
            config.threads.frontend_count = NonZeroU16::new(2);
            config.replica.history.min_free_bytes = 0;
            config.replica.checkpoints.min_free_bytes = 0;
            for (role, path) in
                [("operator", &config.signing_key_file), ("tls", &config.tls_key_file)]
            {
                KeyFile::from_seed(derive_test_seed(role, index as u64)).save(path).unwrap();
            }
            qcx_config::save_genesis(&config.genesis_file, &genesis).unwrap();
            config
        });
        let cluster =
            Self { nodes: Default::default(), configs, genesis, directory, _ports: ports };
        cluster.save_topology();
        cluster
    }

    pub fn start(configure: impl Fn(&mut NodeConfig)) -> Self {
        let mut cluster = Self::create();
        for index in 0..OPERATOR_COUNT {
            configure(&mut cluster.configs[index]);
            qcx_node::initialize(&cluster.configs[index]).unwrap();
            cluster.start_node(index);
        }
        cluster.wait_until_ready();
        cluster
    }

    fn create_topology(&self) -> Topology {
        let nodes =
            OperatorId::ALL.into_iter().zip(&self.configs).map(|(operator, config)| NodeAddress {
                operator,
                groups: self.genesis.list_groups(),
                client_address: config.client_listen_address.to_string(),
                peer_address: config.peer_listen_address.to_string(),
            });
        Topology::new(nodes.collect())
    }

    pub fn save_topology(&self) {
        for config in &self.configs {
            qcx_config::save_topology(&config.topology_file, &self.create_topology()).unwrap();
        }
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().unwrap()
    }

    pub fn start_node(&mut self, index: usize) {
        self.nodes[index] = Some(Node::start(self.configs[index].clone()).unwrap());
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().stop().unwrap();
    }

    pub fn wait_until_ready(&self) {
        wait_until("every running node is ready", || {
            assert!(!self.nodes.iter().flatten().any(Node::has_failed));
            self.nodes.iter().flatten().all(|node| node.get_status().is_ready)
        });
    }

    /// Sums the node's series that start with `prefix`.
    pub fn sum_metric(&self, index: usize, prefix: &str) -> f64 {
        let text = fetch_endpoint(self.configs[index].status_listen_address, "/metrics").unwrap();
        let lines = text.lines().filter(|line| line.starts_with(prefix));
        let values = lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap());
        values.reduce(|sum, value| sum + value).expect("the metric exists")
    }
}

/// A funded seller and buyer on one pair.
pub struct Trader {
    pub pair: Pair,
    pub seller: Account,
    pub buyer: Account,
    trade_count: u64,
}

impl Trader {
    pub fn register(cluster: &TestCluster, pair_name: &str) -> Self {
        let client =
            Client::new(&cluster.genesis, &cluster.create_topology(), ClientConfig::default());
        let client = client.unwrap().with_timeout(TIMEOUT);
        let pair = client.find_pair(pair_name).wait().unwrap();
        let [seller, buyer] = [(1, pair.base), (2, pair.quote)].map(|(id, asset)| {
            let key = derive_test_key("account", id);
            let register = Action::Register { owner_key: key.public_key() };
            let deposit = Action::Deposit { asset, amount: "1000000000".parse().unwrap() };
            let events = [(1, register), (2, deposit)]
                .map(|(number, action)| Event::new(OrderNumber(number), action));
            let account = client.open_account(AccountId(id), key);
            let approvals = [0, 1].map(|index| {
                account.sign_approval(
                    pair.shard,
                    &events,
                    Timestamp::MAX,
                    &derive_test_key("custodian", index),
                )
            });
            for pending in account.submit_approved(pair.shard, events.into(), approvals.into()) {
                assert_eq!(*pending.wait().unwrap().outcome(), Outcome::Applied);
            }
            account
        });
        Self { pair, seller, buyer, trade_count: 0 }
    }

    /// Submits a sell and a buy of one lot that match each other.
    pub fn submit_trade(&mut self) -> [PendingEvent; 2] {
        self.trade_count += 1;
        [(&self.seller, Side::Sell), (&self.buyer, Side::Buy)].map(|(account, side)| {
            account.place_order(&self.pair, self.pair.create_limit_order(side, "3", "1").unwrap())
        })
    }

    /// Returns the execution of the buy.
    pub fn execute_trade(&mut self) -> Execution {
        let [_, buy] = self.submit_trade().map(|pending| pending.wait().unwrap());
        buy
    }

    /// Checks that each submitted trade executed exactly once.
    pub fn assert_balance(&self) {
        let balances = self.buyer.get_summary(self.pair.shard).wait().unwrap().value.balances;
        let balance = balances.iter().find(|balance| balance.asset == self.pair.base).unwrap();
        assert_eq!(balance.available, self.trade_count.to_string().parse().unwrap());
    }

    /// Trades continuously on another thread while `action` runs, and checks the balance.
    pub fn trade_during(&mut self, action: impl FnOnce()) {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                while receiver.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                    self.execute_trade();
                }
                self.execute_trade();
                self.assert_balance();
            });
            let _sender = sender;
            action();
        });
    }
}
