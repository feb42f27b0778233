//! The WebSocket channels of market data. A subscription has one delivery in its connection's queue
//! at a time and selects the next one when that is written, so no backlog forms behind it.

use super::responder::SubscriptionResponder;
use super::streams::Subscriber;
use crate::market_data::*;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::watch;

const SNAPSHOT_TRADE_COUNT: usize = 100;

/// A subscriber's position in a channel's log.
struct LogPosition {
    log: watch::Receiver<MessageLog>,
    cursor: LogCursor,
}

impl Subscriber {
    pub async fn stream_samples(
        self,
        topic: Topic,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        let result = self.services.market_data.subscribe_topic(topic, (&self.reader).into()).await;
        responder.into_inner().send_result(result.clone().map(drop));
        let (mut samples, mut sent_version) = (result.ok()?, 0);
        loop {
            samples.wait_for(|sample| sample.version > sent_version).await.ok()?;
            let slot = self.reserve_slot().await?;
            let sample = samples.borrow();
            slot.send_shared(vec![sample.select_message(sent_version)]);
            sent_version = sample.version;
        }
    }

    pub async fn stream_book(
        self,
        channel: BookChannel,
        pair: String,
        responder: SubscriptionResponder,
    ) -> Option<()> {
        let result = self.services.market_data.get_market(&pair, (&self.reader).into()).await;
        responder.into_inner().send_result(result.clone().map(drop));
        let market = result.ok()?;
        if channel == BookChannel::Trades {
            market.history.wait_for_trades(&market.name, SNAPSHOT_TRADE_COUNT).await;
        }
        let mut gap_after_sequence = None;
        loop {
            let (LogPosition { mut log, mut cursor }, byte_count) =
                self.send_snapshot(market.clone(), channel, gap_after_sequence).await?;
            // A snapshot of trades or of a status does not replace those that it skips.
            let snapshot_byte_count = match channel {
                BookChannel::Trades | BookChannel::PairStatus => usize::MAX,
                _ => byte_count,
            };
            loop {
                log.wait_for(|log| log.has_backlog(&cursor)).await.ok()?;
                let slot = self.reserve_slot().await?;
                let batch =
                    log.borrow().read_batch(&mut cursor, snapshot_byte_count, Instant::now());
                let Some(texts) = batch else { break };
                slot.send_shared(texts);
            }
            gap_after_sequence = Some(cursor.sequence);
        }
    }

    /// Returns the position that continues the snapshot, and the snapshot's size.
    async fn send_snapshot(
        &self,
        market: Arc<Market>,
        channel: BookChannel,
        gap_after_sequence: Option<u64>,
    ) -> Option<(LogPosition, usize)> {
        let (slot, quota) = (self.reserve_slot().await?, &self.reader.quota);
        let snapshot = SnapshotReader { market, channel, gap_after_sequence };
        let (output, position) = match channel {
            BookChannel::Depth => {
                quota
                    .run_bulk_job(move || {
                        snapshot.encode_sides(|book| book.list_levels(usize::MAX))
                    })
                    .await
            }
            BookChannel::Orders => {
                quota.run_bulk_job(move || snapshot.encode_sides(Book::list_orders)).await
            }
            BookChannel::Bbo => {
                let (header, position, levels) = snapshot.read_book(Book::get_best_levels);
                (
                    quota.reserve_output(header.encode_snapshot(name_best_levels(levels))).await,
                    position,
                )
            }
            BookChannel::PairStatus => {
                let (header, position, status) = snapshot.read_book(|book| book.status.current);
                let text = header.encode_snapshot([("statuses", [status])]);
                (quota.reserve_output(text).await, position)
            }
            BookChannel::Trades => {
                let (text, position) = snapshot.encode_trades().await;
                (quota.reserve_output(text).await, position)
            }
        };
        let byte_count = output.text.len();
        slot.send_output(output);
        Some((position, byte_count))
    }
}

struct SnapshotReader {
    market: Arc<Market>,
    channel: BookChannel,
    gap_after_sequence: Option<u64>,
}

impl SnapshotReader {
    /// Passes the book at the returned position to `read`.
    fn read_book<T>(&self, read: impl FnOnce(&Book) -> T) -> (SnapshotHeader<'_>, LogPosition, T) {
        let Self { ref market, channel, gap_after_sequence } = *self;
        let book = market.lock_book();
        let (log, sequence) = (market.subscribe_log(channel), book.sequence);
        let cursor = log.borrow().create_cursor(sequence);
        let header = SnapshotHeader {
            channel,
            pair: &market.name,
            sequence,
            gap_after_sequence,
            complete_since: None,
            time: None,
        };
        (header, LogPosition { log, cursor }, read(&book))
    }

    async fn encode_trades(&self) -> (String, LogPosition) {
        let Market { history, name, .. } = &*self.market;
        loop {
            let (mut header, position, ()) = self.read_book(|_| ());
            history.wait_for_update(header.sequence).await;
            let TradeList { trades, complete_since, evicting_index } =
                history.list_trades(name, header.sequence, SNAPSHOT_TRADE_COUNT);
            if let Some(index) = evicting_index {
                self.market.wait_for_update(index).await;
                continue;
            }
            let oldest_time = trades.get(SNAPSHOT_TRADE_COUNT - 1).map(|trade| trade.time);
            header.complete_since = complete_since.filter(|&time| Some(time) > oldest_time);
            return (header.encode_snapshot([("trades", trades)]), position);
        }
    }

    fn encode_sides<T: serde::Serialize>(
        &self,
        list_sides: impl FnOnce(&Book) -> [T; 2],
    ) -> (String, LogPosition) {
        let (header, position, sides) = self.read_book(list_sides);
        (header.encode_snapshot(name_sides(sides)), position)
    }
}
