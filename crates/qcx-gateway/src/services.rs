//! What the protocols share.

use crate::clients::ClientRegistry;
use crate::health::HealthMonitor;
use crate::market_data::MarketData;
use crate::orders::OrderEntry;
use crate::shutdown::Shutdown;
use qcx_client::Client;
use std::sync::Arc;

pub struct Services {
    pub sdk: Client,
    pub clients: ClientRegistry,
    pub orders: Arc<OrderEntry>,
    pub market_data: Arc<MarketData>,
    pub health: Arc<HealthMonitor>,
    pub shutdown: Shutdown,
}
