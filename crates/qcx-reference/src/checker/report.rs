//! The result of a check.

use qcx_protocol::event::Event;
use qcx_protocol::outcome::Outcome;
use qcx_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

const MAX_EXAMPLES_PER_KIND: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// Two certified headers have one height, or adjacent headers do not form a chain.
    Fork,
    /// No client holds the event at some sequence number. The replay ends there.
    SequenceGap,
    /// Two events have one sequence number, or the height decreases as the sequence increases.
    SequenceConflict,
    /// An account's feed lacks an index, is out of order, or has two updates at one index.
    BrokenFeed,
    /// An order ID has more than one outcome.
    DuplicateExecution,
    /// An event executed that no client sent.
    UnsentEvent,
    /// An outcome differs from the reference matcher's.
    WrongOutcome,
    /// A maker's fill or an order removal is wrong, missing or unexpected.
    WrongNotification,
    /// An event was skipped as a duplicate although no equal or larger number had executed.
    WrongSkip,
    /// A read differs from the reference state at its sequence number.
    WrongRead,
    /// A read is older than a receipt or read that its client already held.
    StaleRead,
    /// An event executed after one that was sent when its receipt had already arrived.
    RealTimeOrder,
    /// An event executed after one that was sent more than `fair_order_window` later.
    FairOrder,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.description)
    }
}

/// A taker's fill joined with the maker's `MakerFill`. Every field comes from a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trade {
    pub shard: ShardId,
    pub pair: PairId,
    pub taker: (AccountId, OrderNumber),
    pub maker: (AccountId, OrderNumber),
    pub price: Price,
    pub quantity: Quantity,
    pub taker_received_at: Timestamp,
    pub maker_received_at: Timestamp,
}

/// A certified `Record::Executed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExecutedEvent {
    pub shard: ShardId,
    pub sequence: Sequence,
    pub height: Height,
    pub account: AccountId,
    pub event: Event,
    pub outcome: Outcome,
    /// The consensus time of the execution, if its update states it.
    pub time: Option<Timestamp>,
    pub received_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub struct CheckReport {
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// The first few violations of each kind.
    pub violations: Vec<Violation>,
    pub event_count: u64,
    pub rejection_count: u64,
    pub fill_count: u64,
    pub read_count: u64,
    pub header_count: u64,
    /// The size of the books after the last event.
    pub resting_order_count: u64,
    /// Counts the events that a later-sent event overtook. The key is the largest send-time gap in
    /// microseconds, rounded up to a power of 2.
    pub overtakes: BTreeMap<u64, u64>,
    pub max_overtake_gap: Duration,
    /// In execution order per shard. Empty without `CheckOptions::collect_trades`.
    pub trades: Vec<Trade>,
    /// In execution order per shard. Empty without `CheckOptions::collect_events`.
    pub events: Vec<ExecutedEvent>,
}

impl CheckReport {
    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    pub(super) fn add_violation(&mut self, kind: ViolationKind, description: fmt::Arguments) {
        let count = self.violation_counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND as u64 {
            let description = format!("{:.2000}", description.to_string());
            self.violations.push(Violation { kind, description });
        }
    }

    pub(super) fn merge_shard(&mut self, shard: ShardId, other: Self) {
        for Violation { kind, description } in other.violations {
            let examples = self.violations.iter().filter(|violation| violation.kind == kind);
            if examples.count() < MAX_EXAMPLES_PER_KIND {
                let description = format!("shard {shard}: {description}");
                self.violations.push(Violation { kind, description });
            }
        }
        for (kind, count) in other.violation_counts {
            *self.violation_counts.entry(kind).or_default() += count;
        }
        for (gap, count) in other.overtakes {
            *self.overtakes.entry(gap).or_default() += count;
        }
        self.max_overtake_gap = self.max_overtake_gap.max(other.max_overtake_gap);
        self.event_count += other.event_count;
        self.rejection_count += other.rejection_count;
        self.fill_count += other.fill_count;
        self.read_count += other.read_count;
        self.resting_order_count += other.resting_order_count;
        self.trades.extend(other.trades);
        self.events.extend(other.events);
    }
}

/// Adds a violation of `ViolationKind::$kind` with a formatted description to `$report`.
macro_rules! report_violation {
    ($report:expr, $kind:ident, $($format:tt)+) => {
        $report.add_violation($crate::ViolationKind::$kind, format_args!($($format)+))
    };
}
pub(super) use report_violation;
