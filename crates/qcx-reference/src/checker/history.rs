//! Assembles a shard's certified history from the accounts' feeds.

use super::report::{CheckReport, ExecutedEvent, Trade, report_violation};
use crate::log::{CompletedRead, EventId, ReceivedUpdate, ShardLog, get_event_id};
use crate::log::{are_in_same_group, get_height_offset};
use foldhash::HashMap;
use qcx_protocol::event::Action;
use qcx_protocol::outcome::{AccountUpdate, Outcome, Record, SkipCause};
use qcx_protocol::shard_move::GroupDefinition;
use qcx_protocol::*;

/// A certified record that has a sequence number and is not an `Executed`.
pub struct Notification {
    pub sequence: Sequence,
    pub height: Height,
    pub account: AccountId,
    pub record: Record,
    pub received_at: Timestamp,
}

#[derive(Default)]
pub struct History {
    /// In sequence order, with a gap for each triggered order.
    pub events: Vec<ExecutedEvent>,
    /// In sequence order, then in account order, then in feed order.
    pub notifications: Vec<Notification>,
    /// In the order of the answers' sequence numbers and heights.
    pub reads: Vec<CompletedRead>,
    /// The events that were skipped as duplicates, with the height of the skip.
    pub duplicates: Vec<(EventId, Height)>,
    /// The height of each update in each account's feed.
    pub feed_heights: HashMap<AccountId, Vec<Height>>,
    /// For each move, the last height of the source group that affects the shard, and the destination.
    pub moves: Vec<(Height, GroupId)>,
    /// The bot of each event that has a `Record::Bot`.
    pub bots: HashMap<(AccountId, OrderNumber), u8>,
}

impl History {
    /// Lists the moves, and gives each answer the height offset of its group. A source group answers
    /// no read from a state that includes the move.
    fn apply_moves(&mut self, shard: ShardId) {
        let mut groups_by_sequence = std::collections::BTreeMap::new();
        for executed in self.events.iter().filter(|executed| executed.outcome == Outcome::Applied) {
            let group = match &executed.event.action {
                Action::MoveShard => Some(shard.to_dedicated_group()),
                Action::MoveShards(plan) => {
                    let mut definitions = plan.groups.iter().map(|ready| &ready.definition);
                    let is_next = |definition: &&GroupDefinition| {
                        definition.find_source(shard).is_some_and(|source| {
                            are_in_same_group(get_height_offset(source), executed.height)
                        })
                    };
                    definitions.find(is_next).map(|definition| definition.group)
                }
                _ => None,
            };
            if let Some(group) = group
                && groups_by_sequence.insert(executed.sequence, group).is_none()
            {
                self.moves.push((executed.height, group));
            }
        }
        for read in &mut self.reads {
            let latest = groups_by_sequence.range(..=read.answer.sequence).next_back();
            read.answer.height += latest.map_or(0, |(_, &group)| get_height_offset(group));
        }
    }

    pub fn assemble(shard: ShardId, log: &ShardLog, report: &mut CheckReport) -> Self {
        let mut history = Self { reads: log.reads.iter().collect(), ..Self::default() };
        let mut updates_by_account = std::collections::BTreeMap::<_, Vec<_>>::new();
        for received in log.updates.iter() {
            updates_by_account.entry(received.update.account).or_default().push(received);
        }
        for (account, updates) in updates_by_account {
            history.add_feed(account, updates, report);
        }
        history.notifications.sort_by_cached_key(|notification| notification.sequence);
        history.events.sort_by_cached_key(|executed| executed.sequence);
        history.apply_moves(shard);
        history.reads.sort_by_key(|read| (read.answer.sequence, read.answer.height));
        history.events.dedup_by(|next, previous| {
            if next.sequence == previous.sequence || next.height < previous.height {
                report_violation!(report, SequenceConflict, "{next:?} follows {previous:?}");
            }
            next.sequence == previous.sequence
        });
        history
    }

    fn add_feed(
        &mut self,
        account: AccountId,
        mut updates: Vec<ReceivedUpdate>,
        report: &mut CheckReport,
    ) {
        updates.sort_by_key(|received| (received.update.feed_index, received.received_at));
        updates.dedup_by(|next, first| {
            let feed_index = first.update.feed_index;
            let is_repeat = feed_index.is_some() && feed_index == next.update.feed_index;
            if is_repeat && (next.height, &next.update) != (first.height, &first.update) {
                report_violation!(report, BrokenFeed, "{next:?} differs from {first:?}");
            }
            is_repeat
        });
        let mut heights = Vec::new();
        let (mut latest_index, mut latest_sequence) = (0, 0);
        for received in updates {
            let sequences = || {
                received
                    .update
                    .records
                    .iter()
                    .filter(|record| !matches!(record, Record::Tagged { .. } | Record::Bot { .. }))
                    .map(Record::get_sequence)
            };
            let is_valid = match received.update.feed_index {
                None => sequences().all(|sequence| sequence.is_none()),
                Some(index) => {
                    index == latest_index + 1
                        && heights.last().is_none_or(|height| *height <= received.height)
                        && std::iter::once(Some(latest_sequence)).chain(sequences()).is_sorted()
                }
            };
            if !is_valid {
                report_violation!(
                    report,
                    BrokenFeed,
                    "feed_index {latest_index} at sequence {latest_sequence} precedes {received:?}"
                );
            }
            if let Some(index) = received.update.feed_index {
                latest_index = index;
                latest_sequence = sequences().flatten().next_back().unwrap_or(latest_sequence);
                heights.push(received.height);
            }
            self.add_records(received);
        }
        self.feed_heights.insert(account, heights);
    }

    fn add_records(&mut self, received: ReceivedUpdate) {
        let ReceivedUpdate { received_at, height, update, .. } = received;
        let AccountUpdate { shard, account, records, time, .. } = update;
        for record in records {
            match record {
                Record::Executed { sequence, event, outcome } => self.events.push(ExecutedEvent {
                    shard,
                    sequence,
                    height,
                    account,
                    event,
                    outcome,
                    time,
                    received_at,
                }),
                Record::MakerFill { .. }
                | Record::OrderRemoved { .. }
                | Record::RemainderCancelled(_)
                | Record::Rebate(_)
                | Record::Triggered(_) => {
                    let sequence = record.get_sequence().expect("the record has a sequence number");
                    let notification =
                        Notification { sequence, height, account, record, received_at };
                    self.notifications.push(notification);
                }
                Record::Skipped { event, cause: SkipCause::Duplicate, .. } => {
                    self.duplicates.push((get_event_id(account, &event), height));
                }
                Record::Skipped { .. }
                | Record::SkippedPart { .. }
                | Record::Tagged { .. }
                | Record::Unrecognized(_) => {}
                Record::Bot { number, bot } => _ = self.bots.insert((account, number), bot),
            }
        }
    }

    fn count_events(&self, max_sequence: Sequence) -> usize {
        self.events.partition_point(|executed| executed.sequence <= max_sequence)
    }

    /// Returns the sequence number of the last event or triggered order up to `height`.
    pub fn find_sequence(&self, height: Height) -> Sequence {
        let count = self.events.partition_point(|executed| executed.height <= height);
        let Some(last) = self.events[..count].last() else { return 0 };
        let end = self.events.get(count).map_or(Sequence::MAX, |next| next.sequence);
        let count = self.notifications.partition_point(|received| received.sequence < end);
        let sequences = self.notifications[..count].last().map(|received| received.sequence);
        sequences.unwrap_or(0).max(last.sequence)
    }

    /// Joins each maker's fill with the taker's fill at the same sequence and `fill_index`.
    pub fn join_trades(&self) -> Vec<Trade> {
        let triggered_orders =
            HashMap::from_iter(self.notifications.iter().filter_map(|received| {
                let Record::Triggered(order) = &received.record else { return None };
                let id = (received.account, order.number);
                Some((order.sequence, (id, &order.outcome, received.received_at)))
            }));
        let join_fill = |notification: &Notification| {
            let Record::MakerFill { sequence, fill_index, pair, order, .. } = notification.record
            else {
                return None;
            };
            let event = &self.events[self.count_events(sequence).checked_sub(1)?];
            let (taker, outcome, taker_received_at) = match triggered_orders.get(&sequence) {
                Some(&triggered) => triggered,
                None if event.sequence != sequence => return None,
                None => ((event.account, event.event.number), &event.outcome, event.received_at),
            };
            let Outcome::Placed { fills, .. } = outcome else { return None };
            let fill = fills.get(fill_index as usize)?;
            let trade = Trade {
                shard: event.shard,
                pair,
                taker,
                maker: (notification.account, order),
                price: fill.price,
                quantity: fill.quantity,
                taker_received_at,
                maker_received_at: notification.received_at,
            };
            Some(((sequence, fill_index), trade))
        };
        let mut trades: Vec<_> = self.notifications.iter().filter_map(join_fill).collect();
        trades.sort_by_key(|(position, _)| *position);
        trades.into_iter().map(|(_, trade)| trade).collect()
    }
}
