//! A pair's status and mode, as the market feed changes them.

use qcx_client::{Client, ClientError, MarketDirectory, Pair};
use qcx_protocol::market_data::MarketUpdate;
use qcx_protocol::protection::TradingMode;
use qcx_protocol::rules::MarketStatus;
use serde::Serialize;

#[derive(Clone, Copy, Serialize)]
pub struct TradingStatus {
    status: MarketStatus,
    mode: TradingMode,
}

#[derive(Clone, Copy)]
pub struct StatusTracker {
    pub current: TradingStatus,
    /// The read that gave the first `current` includes the updates up to this feed index.
    read_index: u64,
}

impl StatusTracker {
    pub async fn read(sdk: &Client, pair: &Pair) -> Result<Self, ClientError> {
        let catalog = sdk.get_catalog(pair.shard).await?.value;
        let mut listings = catalog.markets.listings.iter().zip(&catalog.protections);
        let (listing, protection) = (listings
            .rfind(|(listing, _)| listing.market.name.eq_ignore_ascii_case(&pair.name)))
        .ok_or(ClientError::UnexpectedAnswer)?;
        let current =
            TradingStatus { status: listing.rules.status, mode: protection.protection.mode };
        Ok(Self { current, read_index: catalog.feed_index })
    }

    /// Returns the changes of the pair `name`. `directory` has all pairs of `update`.
    pub fn apply_update(
        &mut self,
        update: &MarketUpdate,
        name: &str,
        directory: &MarketDirectory,
    ) -> Vec<TradingStatus> {
        let changes = update.statuses.iter().filter(|change| {
            update.feed_index > self.read_index
                && directory
                    .get_pair(update.shard, change.pair)
                    .is_some_and(|pair| pair.name.eq_ignore_ascii_case(name))
        });
        let changes = Vec::from_iter(
            changes.map(|change| TradingStatus { status: change.status, mode: change.mode }),
        );
        self.current = changes.last().copied().unwrap_or(self.current);
        changes
    }
}
