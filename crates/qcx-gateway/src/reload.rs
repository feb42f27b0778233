//! Applies changes of the `[[clients]]` sections while the gateway runs.

use crate::config::GatewayConfig;
use crate::error::GatewayError;
use crate::listener::reserve_descriptors;
use crate::metrics::METRICS;
use crate::services::Services;
use qcx_config::FileWatcher;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// `initial_config` is the content of `path` with which the gateway has started.
pub async fn watch_clients(
    services: Arc<Services>,
    path: PathBuf,
    initial_config: GatewayConfig,
) -> Result<(), GatewayError> {
    let settings = GatewayConfig { clients: Vec::new(), ..initial_config };
    let (mut watcher, mut is_changed) = (FileWatcher::new(path.clone()), false);
    METRICS.is_config_applied.set(1);
    loop {
        tokio::time::sleep(FileWatcher::POLL_INTERVAL).await;
        // A file that is still being written may lack clients, so it must be stable for one interval.
        let was_changed = std::mem::replace(&mut is_changed, watcher.poll_change().is_some());
        if is_changed || !was_changed {
            continue;
        }
        let (services, path) = (services.clone(), path.clone());
        let result = tokio::task::spawn_blocking(move || reload_clients(&services, &path)).await?;
        METRICS.is_config_applied.set(result.is_ok().into());
        match result {
            Ok(loaded) if loaded == settings => tracing::info!("applied the configured clients"),
            Ok(_) => tracing::warn!("applied the configured clients; other changes need a restart"),
            Err(error) => tracing::error!(%error, "keeping the previous clients"),
        }
    }
}

/// Returns the settings other than the clients.
fn reload_clients(services: &Services, path: &Path) -> Result<GatewayConfig, GatewayError> {
    let config = GatewayConfig::load(path)?;
    let clients =
        services.clients.borrow().load_successor(&config.clients, reserve_descriptors(&config)?)?;
    services.orders.set_account_keys(&clients.account_keys)?;
    services.clients.send_replace(clients).revoke_replaced(&services.clients.borrow());
    Ok(GatewayConfig { clients: Vec::new(), ..config })
}
