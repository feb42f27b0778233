//! Starts the gateway's tasks and stops when one of them fails.

use crate::clients::{ClientRegistry, Clients};
use crate::config::{GatewayConfig, PublicSection};
use crate::error::GatewayError;
use crate::health::HealthMonitor;
use crate::listener::{Listener, load_tls_acceptor, reserve_descriptors};
use crate::market_data::{FeedReader, MarketData};
use crate::orders::{OrderEntry, Receipts};
use crate::services::Services;
use crate::shutdown::Shutdown;
use crate::tasks::Tasks;
use crate::{fix, http, reload};
use qcx_client::{Client, ClientConfig};
use qcx_config::FileWatcher;
use qcx_protocol::topology::Topology;
use qcx_protocol::{CommitteeChain, Genesis};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio_rustls::TlsAcceptor;

/// A running gateway. Dropping it closes all connections.
pub struct Gateway {
    pub http_address: SocketAddr,
    pub fix_address: Option<SocketAddr>,
    pub public_address: Option<SocketAddr>,
    pub has_tls: bool,
    services: Arc<Services>,
    tasks: Tasks,
    signals: [Signal; 2],
    runtime: Runtime,
    /// A batch's book changes arrive with its receipts, and would delay them on a shared thread.
    _market_runtime: Runtime,
    /// Subscribers select how many topics are sampled, which must not delay the books.
    _sampling_runtime: Runtime,
    /// Anonymous readers use no thread that serves orders, whatever they send.
    _public_runtime: Option<Runtime>,
}

impl Gateway {
    /// Returns once the gateway listens. It connects to the venue in the background.
    pub fn start(
        config: &GatewayConfig,
        genesis: &Genesis,
        committees: &CommitteeChain,
        topology: &Topology,
    ) -> Result<Self, GatewayError> {
        // fjall creates its files with the default mode.
        rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
        let capacity = reserve_descriptors(config)?;
        let clients =
            ClientRegistry::new(Clients::default().load_successor(&config.clients, capacity)?);
        let runtime = create_runtime("gateway", config.thread_count)?;
        let market_runtime = create_runtime("market-data", 1)?;
        let sampling_runtime = create_runtime("sampling", 2)?;
        let _runtime_guard = runtime.enter();
        let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        let tls = config.tls.as_ref().map(load_tls_acceptor).transpose()?;
        let http_listener = Listener::bind("http", config.listen_address, tls.clone(), capacity)?;
        let timeout = Duration::from_millis(config.request_timeout_ms.into());
        let sdk_config = ClientConfig {
            seed: rand::random(),
            pads_for_tags: true,
            committee_changes: committees.changes().to_vec(),
            ..ClientConfig::default()
        };
        let sdk = Client::new(genesis, topology, sdk_config.clone())?.with_timeout(timeout);
        let mut tasks = Tasks::new();
        let receipts = Receipts::new(sdk_config.clone(), timeout);
        let orders = OrderEntry::start(config, &sdk, &clients, receipts, &mut tasks)?;
        let health = HealthMonitor::start(&sdk, &mut tasks);
        let feed_reader =
            FeedReader::new(sdk.clone(), topology, sdk_config, &config.data_directory, timeout)?;
        let services = Arc::new(Services {
            orders,
            market_data: MarketData::start(
                feed_reader,
                health.clone(),
                market_runtime.handle().clone(),
                sampling_runtime.handle().clone(),
            ),
            health,
            sdk: sdk.clone(),
            clients,
            shutdown: Shutdown::default(),
        });
        let mut fix_address = None;
        if let Some(section) = &config.fix {
            let listener = Listener::bind("fix", section.listen_address, tls.clone(), capacity)?;
            fix_address = Some(listener.address);
            fix::start_acceptor(services.clone(), section, listener, &mut tasks);
        }
        let start_public =
            |section| start_public_listener(section, &services, tls, capacity, &mut tasks);
        let (public_address, public_runtime) =
            config.public.as_ref().map(start_public).transpose()?.unzip();
        let http_address = http_listener.address;
        tasks.spawn(http::serve_requests(services.clone(), http_listener));
        Ok(Self {
            http_address,
            fix_address,
            public_address,
            has_tls: config.tls.is_some(),
            services,
            tasks,
            signals,
            runtime,
            _market_runtime: market_runtime,
            _sampling_runtime: sampling_runtime,
            _public_runtime: public_runtime,
        })
    }

    /// Applies every later change of the file. An invalid file is logged and ignored.
    pub fn watch_topology(&mut self, path: PathBuf) {
        let (services, mut watcher) = (self.services.clone(), FileWatcher::new(path));
        let task = async move {
            loop {
                if let Some(path) = watcher.poll_change()
                    && let Err(error) = apply_topology(&services, path).await
                {
                    tracing::error!(%error, "keeping the previous topology");
                }
                tokio::time::sleep(FileWatcher::POLL_INTERVAL).await;
            }
        };
        self.tasks.spawn_on(task, self.runtime.handle());
    }

    /// Applies every later change of the clients in `path`, from which `config` was loaded.
    pub fn watch_clients(&mut self, path: PathBuf, config: GatewayConfig) {
        let task = reload::watch_clients(self.services.clone(), path, config);
        self.tasks.spawn_on(task, self.runtime.handle());
    }

    /// Blocks until SIGINT, SIGTERM or a fatal error.
    pub fn run_until_signal(mut self) -> Result<(), GatewayError> {
        let [interrupt, terminate] = &mut self.signals;
        let shutdown = async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
            self.services.shutdown.close_connections(self.services.orders.timeout).await;
            // The next start cannot read the latest updates again from a stalled shard.
            self.services.orders.flush_store().await;
        };
        self.runtime.block_on(async {
            tokio::select! {
                Some(result) = self.tasks.join_next() => result?,
                () = shutdown => Ok(()),
            }
        })
    }
}

fn start_public_listener(
    section: &PublicSection,
    services: &Arc<Services>,
    tls: Option<TlsAcceptor>,
    capacity: usize,
    tasks: &mut Tasks,
) -> Result<(SocketAddr, Runtime), GatewayError> {
    let runtime = create_runtime("public", section.thread_count)?;
    let capacity = section.max_connections.map_or(capacity, |count| count.get() as usize);
    let runtime_guard = runtime.enter();
    let listener = Listener::bind("public", section.listen_address, tls, capacity)?;
    let address = listener.address;
    tasks.spawn(http::serve_public_requests(services.clone(), listener, section.clone()));
    drop(runtime_guard);
    Ok((address, runtime))
}

fn create_runtime(name: &str, thread_count: u16) -> std::io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.enable_all().worker_threads(thread_count.into()).thread_name(name).build()
}

async fn apply_topology(
    services: &Services,
    path: &Path,
) -> Result<(), Box<dyn std::error::Error>> {
    let topology = qcx_config::load_topology(path)?;
    services.sdk.set_topology(topology.clone()).await?;
    Ok(services.market_data.reader.set_topology(topology).await?)
}
