//! Runs a node as the main job of a process: logging, allocator options and signals.

use crate::{LogFormat, Node, NodeConfig, NodeError, StageWrapper};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use std::io::{self, IsTerminal};
use std::path::Path;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// Covers a checkpoint of 2,000,000 orders, or the backlog of a market crash.
const MAX_HEAP_RESERVE_BYTES: u64 = 384 << 20;
/// Further lines are dropped, so a blocked standard error never stalls a stage.
const MAX_BUFFERED_LOG_LINES: usize = 8_192;

/// Loads the configuration for `run`. From this call on, SIGHUP does not end the process. It needs
/// no action either, because `run` installs its own handler before it reads the topology file.
pub fn load_config(path: &Path) -> Result<NodeConfig, NodeError> {
    signal_hook::flag::register(SIGHUP, std::sync::Arc::default())?;
    Ok(NodeConfig::load(path)?)
}

/// Runs the node until SIGTERM or SIGINT. SIGHUP reloads the topology file. After an error, the
/// caller must exit with a non-zero status.
pub fn run(config: NodeConfig) -> Result<(), NodeError> {
    run_with_wrapper(config, &mut ())
}

/// Like `run`, with the stages that `wrapper` returns.
pub fn run_with_wrapper(
    config: NodeConfig,
    wrapper: &mut dyn StageWrapper,
) -> Result<(), NodeError> {
    let _log_guard = install_logger(config.log_format)?;
    crate::start_heap_reserve(MAX_HEAP_RESERVE_BYTES)?;
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let node = Node::start_with_wrapper(config, wrapper)?;
    let (identity, config) = (&node.shared.identity, &node.shared.config);
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        cluster_id = %identity.cluster_id,
        operator = identity.follower.is_none().then_some(identity.operator.index()),
        group_count = identity.groups.len(),
        frontend_count = node.shared.frontends.len(),
        client_address = %config.client_listen_address,
        peer_address = %config.peer_listen_address,
        status_address = %config.status_listen_address,
        "node started"
    );
    let signal_handle = signals.handle();
    node.shared.lifecycle.call_on_stop(move || signal_handle.close());
    for _ in signals.forever().take_while(|&signal| signal == SIGHUP) {
        match node.reload_topology() {
            Ok(()) => tracing::info!("topology reloaded"),
            Err(error) => tracing::error!(%error, "keeping the previous topology"),
        }
    }
    node.stop().inspect(|()| tracing::info!("node stopped"))
}

/// Logs to standard error, filtered by `QCX_LOG`. Dropping the result flushes the log.
fn install_logger(format: LogFormat) -> Result<WorkerGuard, NodeError> {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("QCX_LOG")
        .from_env()
        .map_err(|error| NodeError::LogFilter(error.to_string()))?;
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_BUFFERED_LOG_LINES)
        .thread_name("logger")
        .finish(io::stderr());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .with_target(false)
        .with_thread_names(true)
        .with_ansi(io::stderr().is_terminal());
    // This fails only if the embedding program has its own subscriber, which then gets the events.
    let _ = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    Ok(guard)
}
