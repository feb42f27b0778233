//! Cancel on disconnect.

use crate::clients::{Principal, Protocol};
use crate::error::ErrorCode;
use crate::orders::{OrderEntry, create_mass_cancel_id};
use crate::shutdown::ShutdownSignal;
use std::sync::Arc;
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Queues a mass cancel behind the session's requests. The future repeats it until it is final, and
/// delays a shutdown during the first attempt.
pub fn cancel_account_orders(
    orders: Arc<OrderEntry>,
    principal: Arc<Principal>,
    shutdown: ShutdownSignal,
) -> impl Future<Output = ()> {
    let (client, id) = (principal.name.clone(), Some(create_mass_cancel_id()));
    let submit = move || orders.execute_mass_cancel(principal.clone(), Protocol::Fix, id.clone());
    let first_attempt = submit();
    async move {
        let mut result = first_attempt.await;
        drop(shutdown);
        while let Err(error) = result {
            tracing::warn!(%client, error = error.message, "cancel on disconnect is incomplete");
            if error.code != ErrorCode::Unknown {
                return;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
            result = submit().await;
        }
    }
}
