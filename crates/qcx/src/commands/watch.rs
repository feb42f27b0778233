use super::book::{self, describe_depth};
use crate::arguments::{AccountArguments, ShardArguments};
use crate::context::Context;
use crate::describe::{describe_certificate, describe_update, format_time, get_variant_name};
use crate::failure::{Failure, FailureKind};
use crate::report::Report;
use crate::report::print_notice;
use crate::session::Session;
use anyhow::{Context as _, Result};
use qcx_client::{FeedCursor, MarketDirectory, Pair, Wait};
use qcx_protocol::ShardId;
use qcx_protocol::market_data::{BookChange, BookChangeKind, MarketUpdate};
use qcx_protocol::outcome::{Outcome, Record, RejectReason};
use qcx_protocol::protection::PairStatus;
use qcx_protocol::trade::TradeId;
use serde_json::json;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

const MONITOR_INTERVAL: Duration = Duration::from_secs(1);

/// Stream verified trades, book changes, depth, a pair's status or an account's feed
///
/// Feed updates are numbered per shard without gaps. To resume, pass the last printed feed index
/// plus 1 as --from. A stream continues through node failures.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  qcx watch trades BTC-USD
  qcx watch book BTC-USD --levels 1 --json
  qcx watch account --account 1 --pair BTC-USD --from 1")]
pub struct Arguments {
    #[command(subcommand)]
    stream: Stream,
    /// Exit after printing this many updates
    #[arg(long = "count", short = 'n', value_name = "COUNT", global = true)]
    update_count: Option<u64>,
}

#[derive(clap::Subcommand)]
enum Stream {
    /// The trades of a pair
    Trades(MarketFeedArguments),
    /// Every addition, removal and trade of a resting order, without account identities
    Changes(MarketFeedArguments),
    /// Each change of a pair's status or trading mode
    Status(MarketFeedArguments),
    /// The best price levels whenever they change
    Book(book::Arguments),
    /// An account's outcomes, maker fills and removed orders in one shard
    Account {
        #[command(flatten)]
        shard: ShardArguments,
        #[command(flatten)]
        account: AccountArguments,
        #[command(flatten)]
        start: StartArguments,
    },
}

#[derive(clap::Args)]
struct MarketFeedArguments {
    /// Pair name, such as BTC-USD
    pair: String,
    #[command(flatten)]
    start: StartArguments,
}

#[derive(clap::Args)]
struct StartArguments {
    /// First feed index; 1 replays the whole history [default: the next update]
    #[arg(long = "from", value_name = "INDEX")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    first_index: Option<u64>,
    /// The recovery_epoch that was printed with that index, if the venue has had a disaster recovery
    #[arg(long, value_name = "EPOCH", default_value_t = 0, requires = "first_index")]
    recovery_epoch: u64,
}

impl StartArguments {
    fn to_cursor(&self) -> Option<FeedCursor> {
        Some(FeedCursor {
            next_index: self.first_index?,
            recovery_epoch: Some(self.recovery_epoch),
        })
    }
}

fn add_recovery_epoch(report: Report, cursor: FeedCursor) -> Report {
    let Some(epoch @ 1..) = cursor.recovery_epoch else { return report };
    let text = format!("(recovery_epoch {epoch})");
    report.merge(" ", Report::new(text, json!({"recovery_epoch": epoch})))
}

/// Blocks until the stream's next update.
type UpdateSource = Box<dyn FnMut(&Session) -> Result<Report>>;

pub fn run(context: &Context, arguments: Arguments) -> Result<Report> {
    let session = &Session::open(context)?;
    let mut wait_for_update = match arguments.stream {
        Stream::Trades(feed) => watch_market(session, feed, Some(BookChangeKind::Traded))?,
        Stream::Changes(feed) => watch_market(session, feed, None)?,
        Stream::Status(feed) => watch_status(session, feed)?,
        Stream::Book(book) => watch_book(session, book)?,
        Stream::Account { shard, account, start } => watch_account(session, shard, account, start)?,
    };
    for _ in 0..arguments.update_count.unwrap_or(u64::MAX) {
        match wait_for_update(session)?.print(context.is_json) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result.context("cannot write to standard output")?,
        }
    }
    Ok(Report::default())
}

/// Reports when the shard loses and regains its quorum, because an outage looks like an idle feed.
/// Also applies each change of the topology file.
fn spawn_connection_monitor(session: &Session, shard: ShardId) {
    let session = session.clone();
    let mut watcher = qcx_config::FileWatcher::new(session.context.get_topology_path());
    std::thread::spawn(move || {
        let mut was_connected = true;
        loop {
            std::thread::sleep(MONITOR_INTERVAL);
            if watcher.poll_change().is_some()
                && let Err(error) = session.reload_topology()
            {
                print_notice(format_args!("warning: keeping the previous topology: {error}"));
            }
            let result = session.connect_shard(shard);
            match (std::mem::replace(&mut was_connected, result.is_ok()), result) {
                (true, Err(error)) => {
                    print_notice(format_args!("warning: the stream is stalled: {error}"))
                }
                (false, Ok(())) => print_notice("Reconnected; the stream resumes without a gap"),
                _ => {}
            }
        }
    });
}

/// Repeats `read` while its shard is unavailable, because a running stream outlasts an outage.
fn retry_read<T>(read: impl Fn() -> Result<T>) -> Result<T> {
    loop {
        let result = read();
        let failure = result.as_ref().err().and_then(|error| error.downcast_ref::<Failure>());
        if failure.is_none_or(|failure| failure.kind != FailureKind::Unavailable) {
            return result;
        }
        std::thread::sleep(MONITOR_INTERVAL);
    }
}

/// Whether `record` names an ID that was not listed, so that reading the listings is pointless.
fn has_unlisted_id(record: &Record) -> bool {
    use RejectReason::{UnknownAsset, UnknownPair};
    matches!(
        record,
        Record::Executed { outcome: Outcome::Rejected(UnknownPair | UnknownAsset), .. }
    )
}

/// Returns a directory with every pair of `update`. A name gets another ID with each tick size.
fn resolve_listings(session: &Session, update: &MarketUpdate) -> Result<Arc<MarketDirectory>> {
    let directory = session.client.get_directory();
    if update.changes.iter().any(|change| directory.get_pair(update.shard, change.pair).is_none()) {
        retry_read(|| session.fetch_listings(&[update.shard]))?;
    }
    Ok(session.client.get_directory())
}

/// Returns the pair and the position of its stream, and starts the stream's notices.
fn prepare_market_stream(
    session: &Session,
    arguments: MarketFeedArguments,
) -> Result<(Pair, FeedCursor)> {
    let market = session.resolve_market(&arguments.pair)?;
    let depth = session.read_shard(market.shard, || session.client.get_depth(&market, 1))?;
    let current = FeedCursor::from_state(depth.value.feed_index, depth.sequence);
    let cursor = arguments.start.to_cursor().unwrap_or(current);
    spawn_connection_monitor(session, market.shard);
    print_notice(format_args!("Watching from feed index {}", cursor.next_index));
    Ok((market, cursor))
}

fn watch_status(session: &Session, arguments: MarketFeedArguments) -> Result<UpdateSource> {
    let (market, cursor) = prepare_market_stream(session, arguments)?;
    let mut feed = session.client.subscribe_pair(&market, cursor);
    Ok(Box::new(move |_| {
        let statuses = feed.next_statuses().wait()?;
        let (pair, feed_index, time) =
            (&market.name, feed.next_index() - 1, format_time(feed.time()));
        let describe_status = |PairStatus { status, mode, .. }| {
            let (status, mode) = (get_variant_name(&status), get_variant_name(&mode));
            let text = format!("{feed_index} {time} {pair} {status}, mode {mode}");
            Report::new(text, json!({"status": status, "mode": mode}))
        };
        let statuses =
            Report::join("statuses", statuses.into_iter().map(describe_status).collect());
        let fields = json!({"pair": pair, "feed_index": feed_index, "time": time});
        Ok(add_recovery_epoch(Report::new("", fields).merge("", statuses), feed.cursor()))
    }))
}

fn watch_market(
    session: &Session,
    arguments: MarketFeedArguments,
    kind: Option<BookChangeKind>,
) -> Result<UpdateSource> {
    let (market, cursor) = prepare_market_stream(session, arguments)?;
    let mut feed = session.client.subscribe_market(market.shard, cursor);
    Ok(Box::new(move |session| {
        loop {
            let update = feed.next_update().wait()?;
            let (pair, feed_index, time) =
                (&market.name, update.feed_index, format_time(feed.time()));
            let directory = resolve_listings(session, &update)?;
            let find_listing = |pair| {
                directory
                    .get_pair(market.shard, pair)
                    .filter(|listed| listed.name.eq_ignore_ascii_case(&market.name))
            };
            let describe_change = |(change, trade_id): (BookChange, Option<TradeId>)| {
                let market = find_listing(change.pair).unwrap_or(&market);
                let (kind, side) = (get_variant_name(&change.kind), get_variant_name(&change.side));
                let price = market.format_price(change.price);
                let (quantity, order) =
                    (market.format_quantity(change.quantity), change.order_sequence);
                let suffix = trade_id.map(|id| format!(" [{id}]")).unwrap_or_default();
                let text = format!("{kind} {quantity} at {price} (resting {side} {order}){suffix}");
                let json = json!({
                    "kind": kind,
                    "resting_side": side,
                    "price": price,
                    "quantity": quantity,
                    "order_sequence": order,
                    "trade_id": trade_id,
                });
                Report::new(format!("{feed_index} {time} {pair} {text}"), json)
            };
            let is_selected = |(change, _): &(BookChange, _)| {
                find_listing(change.pair).is_some() && kind.is_none_or(|kind| kind == change.kind)
            };
            let changes: Vec<_> =
                update.iter_changes().filter(is_selected).map(describe_change).collect();
            if !changes.is_empty() {
                let fields = json!({
                    "pair": pair,
                    "feed_index": feed_index,
                    "time": time,
                    "header_time": format_time(feed.header_time()),
                });
                let report = Report::new("", fields).merge("", Report::join("changes", changes));
                return Ok(add_recovery_epoch(report, feed.cursor()));
            }
        }
    }))
}

fn watch_book(session: &Session, arguments: book::Arguments) -> Result<UpdateSource> {
    let subscribe_book = |session: &Session, market: &Pair| {
        let feed =
            session.read_shard(market.shard, || session.client.subscribe_current_book(market));
        feed.map(|(market, feed)| (market, feed.into_parts()))
    };
    let market = session.resolve_market(&arguments.pair)?;
    let (mut market, (mut book, mut feed)) = subscribe_book(session, &market)?;
    spawn_connection_monitor(session, market.shard);
    let mut printed_levels = None;
    Ok(Box::new(move |session| {
        loop {
            let depth = book.get_depth(arguments.level_count as usize);
            let levels = Some((depth.bids.clone(), depth.asks.clone()));
            if printed_levels != levels {
                printed_levels = levels;
                return Ok(describe_depth(&market, &depth));
            }
            let update = feed.next_update().wait()?;
            book.apply_update(&update)?;
            let directory = resolve_listings(session, &update)?;
            let current = directory.find_pair(&market.name)?;
            if current.pair != market.pair {
                (market, (book, feed)) = retry_read(|| subscribe_book(session, current))?;
            }
        }
    }))
}

fn watch_account(
    session: &Session,
    shard: ShardArguments,
    account: AccountArguments,
    start: StartArguments,
) -> Result<UpdateSource> {
    let (shard, account) = (shard.resolve_shard(session)?, account.open_account(session)?);
    let mut feed = session.read_shard(shard, async || match start.to_cursor() {
        Some(cursor) => account.resume_feed(shard, cursor).await,
        None => account.subscribe_feed(shard, None).await,
    })?;
    spawn_connection_monitor(session, shard);
    print_notice(format_args!("Watching from feed index {}", feed.next_index()));
    Ok(Box::new(move |session| {
        let receipt = feed.next_update().wait()?.to_receipt();
        let mut listed_update = receipt.update.clone();
        listed_update.records.retain(|record| !has_unlisted_id(record));
        retry_read(|| {
            session.format_values(shard, |formatter| describe_update(formatter, &listed_update))
        })?;
        let report = describe_update(&session.get_formatter(shard), &receipt.update);
        let report = report.merge("\n", describe_certificate(session.genesis(), &receipt));
        Ok(add_recovery_epoch(report, feed.cursor()))
    }))
}
