use crate::*;
use qcx_protocol::event::Event;
use qcx_protocol::header::Header;
use qcx_protocol::outcome::{AccountUpdate, Outcome, Record, RemovalCause, SkipCause};
use qcx_protocol::query::*;
use qcx_protocol::testing::create_test_genesis;
use qcx_reference::*;
use std::collections::BTreeMap;
use std::time::Duration;

const MILLISECOND: u64 = 1_000_000;

/// A correct record that a test corrupts. Event `i` is sent at `10 × i` ms, executes alone at
/// height `i` and is certified 5 ms later. A's sell has sequence 7 and B's buy has sequence 8.
#[derive(Default)]
struct Scenario {
    sends: Vec<(Timestamp, AccountId, Event)>,
    updates: Vec<(Timestamp, Header, AccountUpdate)>,
    /// One read of the sender's summary after each event.
    reads: Vec<(Timestamp, ReadAnswer)>,
    max_shard_lag: Duration,
}

fn create_header(height: Height, parent: Digest) -> Header {
    Header {
        epoch: 0,
        group: GroupId(0),
        height,
        parent,
        block: Digest::ZERO,
        requests_digest: Digest::ZERO,
        time: Timestamp(10 * height * MILLISECOND),
        outcomes_root: Digest::ZERO,
        state_root: Digest::ZERO,
    }
}

fn read_summary(reference: &ReferenceShard, account: AccountId, feed_index: u64) -> ReadAnswer {
    let key = derive_test_key("account", account.0).public_key();
    let query = Query::Account { account, key, query: AccountQuery::Summary };
    let sequence = reference.get_sequence();
    ReadAnswer {
        epoch: 0,
        read: Read { shard: SHARD, min_height: 0, min_time: Timestamp::ZERO, query },
        height: sequence,
        time: Timestamp(10 * sequence * MILLISECOND),
        sequence,
        result: Ok(QueryResult::Summary(AccountSummary {
            balances: reference.list_balances(account),
            feed_index,
            highest_number: reference.get_highest_number(account),
            open_order_count: reference.iter_open_orders(account, OrderNumber(0)).count() as u64,
        })),
    }
}

impl Scenario {
    fn new() -> Self {
        let orders = [(A, Side::Sell), (B, Side::Buy)]
            .map(|(account, side)| (account, Action::Place(create_order(side, 5, 100))));
        Self::from_actions(orders)
    }

    /// `actions` have the sequence numbers from 7 on. No timer fires.
    fn from_actions(actions: impl IntoIterator<Item = (AccountId, Action)>) -> Self {
        let setup =
            [A, B].map(|account| list_setup_actions(account).map(|action| (account, action)));
        let mut reference = ReferenceShard::new(&create_test_genesis(1, 1), SHARD);
        let (mut scenario, mut parent) = (Self::default(), Digest::ZERO);
        let mut feed_indexes = BTreeMap::<AccountId, u64>::new();
        for (sequence, (account, action)) in (1..).zip(setup.into_iter().flatten().chain(actions)) {
            let event = Event::new(OrderNumber(sequence), action);
            let header = create_header(sequence, parent);
            parent = header.compute_digest();
            let received_at = header.time + Duration::from_millis(5);
            scenario.sends.push((header.time, account, event.clone()));
            let execution = reference.execute_event(account, &event).unwrap();
            let executed = Record::Executed { sequence, event, outcome: execution.outcome };
            for (account, record) in
                [(account, executed)].into_iter().chain(execution.notifications)
            {
                let index = feed_indexes.entry(account).or_default();
                *index += 1;
                let (feed_index, records) = (Some(*index), vec![record]);
                let update =
                    AccountUpdate { shard: SHARD, account, feed_index, records, time: None };
                scenario.updates.push((received_at, header, update));
            }
            let answer = read_summary(&reference, account, feed_indexes[&account]);
            scenario.reads.push((received_at, answer));
        }
        scenario
    }

    fn check_record(&self) -> CheckReport {
        let mut log = ClientLog::default();
        for (time, account, event) in &self.sends {
            let interval = SendInterval { started_at: *time, completed_at: Some(*time) };
            log.record_send(interval, SHARD, *account, event);
        }
        let mut other_log = ClientLog::default();
        for (time, header, update) in &self.updates {
            other_log.record_update(0, *time, header, update);
        }
        for (time, answer) in &self.reads {
            other_log.record_read(0, *time, *time, answer.clone());
        }
        log.merge(codec::decode(&codec::encode(&other_log)).unwrap());
        let options = CheckOptions {
            fair_order_window: Some(Duration::from_millis(2)),
            collect_trades: true,
            max_shard_lag: self.max_shard_lag,
            ..CheckOptions::default()
        };
        check_log(&create_test_genesis(1, 1), &log, &options)
    }

    /// Returns the fields of the record of B's buy.
    fn get_buy_mut(&mut self) -> (&mut Sequence, &mut Event, &mut Outcome) {
        match &mut self.updates[7].2.records[0] {
            Record::Executed { sequence, event, outcome } => (sequence, event, outcome),
            record => panic!("expected Record::Executed, got {record:?}"),
        }
    }
}

#[track_caller]
fn assert_detected(expected: ViolationKind, corrupt_record: impl FnOnce(&mut Scenario)) {
    let mut scenario = Scenario::new();
    corrupt_record(&mut scenario);
    let report = scenario.check_record();
    assert!(report.violation_counts.contains_key(&expected), "{:?}", report.violations);
}

#[test]
fn accepts_correct_record() {
    let report = Scenario::new().check_record();
    assert_eq!(report.violations, []);
    assert_eq!((report.event_count, report.fill_count, report.read_count), (8, 1, 8));
    let parties: Vec<_> = report.trades.iter().map(|trade| (trade.taker, trade.maker)).collect();
    assert_eq!(parties, [((B, OrderNumber(8)), (A, OrderNumber(7)))]);
}

#[test]
fn detects_fork() {
    assert_detected(ViolationKind::Fork, |record| record.updates[8].1.state_root.0[0] = 1);
    assert_detected(ViolationKind::Fork, |record| record.updates[3].1.state_root.0[0] = 1);
}

#[test]
fn detects_missing_event() {
    assert_detected(ViolationKind::SequenceGap, |record| drop(record.updates.remove(4)));
    assert_detected(ViolationKind::BrokenFeed, |record| drop(record.updates.remove(4)));
    assert_detected(ViolationKind::SequenceGap, |record| drop(record.updates.remove(7)));
}

#[test]
fn detects_conflicting_receipts() {
    assert_detected(ViolationKind::SequenceConflict, |record| *record.get_buy_mut().0 = 7);
    assert_detected(ViolationKind::BrokenFeed, |record| {
        record.updates.push(record.updates[7].clone());
        *record.get_buy_mut().2 = Outcome::Applied;
    });
}

#[test]
fn detects_duplicate_execution() {
    assert_detected(ViolationKind::DuplicateExecution, |record| {
        record.updates.push(record.updates[7].clone());
        *record.get_buy_mut().0 = 9;
        record.updates[7].2.feed_index = Some(5);
    });
}

#[test]
fn detects_skip_of_unused_number() {
    assert_detected(ViolationKind::WrongSkip, |record| {
        let event = Event::new(OrderNumber(9), Action::CancelAll { pair: PAIR });
        let (time, header, update) = record.updates[7].clone();
        let records = vec![Record::Skipped {
            request: qcx_protocol::Digest::ZERO,
            event,
            cause: SkipCause::Duplicate,
        }];
        record.updates.push((time, header, AccountUpdate { feed_index: None, records, ..update }));
    });
}

#[test]
fn detects_unsent_event() {
    assert_detected(ViolationKind::UnsentEvent, |record| drop(record.sends.pop()));
    assert_detected(ViolationKind::UnsentEvent, |record| {
        record.get_buy_mut().1.action = Action::Place(create_order(Side::Buy, 5, 101));
    });
}

#[test]
fn detects_lost_or_unsent_bot() {
    assert_detected(ViolationKind::UnsentEvent, |record| {
        record.sends[7].2.envelope.bot = Some(1);
    });
    assert_detected(ViolationKind::UnsentEvent, |record| {
        record.updates[7].2.records.insert(0, Record::Bot { number: OrderNumber(8), bot: 1 });
    });
}

#[test]
fn detects_wrong_results() {
    assert_detected(ViolationKind::WrongOutcome, |record| {
        *record.get_buy_mut().2 = Outcome::Applied;
    });
    assert_detected(ViolationKind::WrongNotification, |record| drop(record.updates.pop()));
}

#[test]
fn detects_wrong_and_stale_reads() {
    assert_detected(ViolationKind::WrongRead, |record| {
        record.reads[7].1.result = record.reads[5].1.result.clone();
    });
    assert_detected(ViolationKind::WrongRead, |record| record.reads[7].1.height = 7);
    assert_detected(ViolationKind::StaleRead, |record| record.reads[5].0 = record.reads[7].0);
}

#[test]
fn detects_order_violations() {
    assert_detected(ViolationKind::RealTimeOrder, |record| record.sends[6].0.0 = 86 * MILLISECOND);
    assert_detected(ViolationKind::FairOrder, |record| record.sends[6].0.0 = 83 * MILLISECOND);
}

#[test]
fn counts_overtake_within_window_without_violation() {
    let mut scenario = Scenario::new();
    scenario.sends[6].0 = Timestamp(81 * MILLISECOND);
    let report = scenario.check_record();
    assert_eq!(report.violations, []);
    assert_eq!(report.overtakes, BTreeMap::from([(1024, 1)]));
}

/// A's sell expires at `expires_at_ms`.
fn create_expiring_scenario(expires_at_ms: u64) -> Scenario {
    let mut scenario = Scenario::new();
    let time_in_force = TimeInForce::GoodTillTime(Timestamp(expires_at_ms * MILLISECOND));
    let action = Action::Place(Order { time_in_force, ..create_order(Side::Sell, 5, 100) });
    scenario.sends[6].2.action = action.clone();
    if let Record::Executed { event, .. } = &mut scenario.updates[6].2.records[0] {
        event.action = action;
    }
    scenario
}

/// Replaces B's buy with a removal of A's sell at height 8, whose time is 80 ms.
fn check_expiry(expires_at_ms: u64, is_removed: bool) -> Vec<ViolationKind> {
    let mut scenario = create_expiring_scenario(expires_at_ms);
    scenario.updates.remove(7);
    scenario.reads.pop();
    if is_removed {
        let (order, quantity, cause) = (OrderNumber(7), Quantity(5), RemovalCause::Expired);
        let removal = Record::OrderRemoved { sequence: 7, pair: PAIR, order, quantity, cause };
        scenario.updates[7].2.records = vec![removal];
    } else {
        scenario.updates.pop();
    }
    scenario.check_record().violation_counts.into_keys().collect()
}

#[test]
fn bounds_expiry_by_header_times() {
    assert_eq!(check_expiry(80, true), []);
    assert_eq!(check_expiry(81, true), [ViolationKind::WrongNotification]);
    assert_eq!(check_expiry(70, false), [ViolationKind::WrongNotification]);
    assert!(check_expiry(60, false).contains(&ViolationKind::WrongOutcome));
}

/// B's buy fills A's sell, although the header before the buy is 5 ms later than the sell's expiry.
#[test]
fn accepts_fill_after_expiry_only_within_the_shard_lag() {
    for (lag_ms, is_accepted) in [(0, false), (5, false), (6, true)] {
        let max_shard_lag = Duration::from_millis(lag_ms);
        // A lagging shard answers no read.
        let scenario =
            Scenario { max_shard_lag, reads: Vec::new(), ..create_expiring_scenario(65) };
        let report = scenario.check_record();
        assert_eq!(report.violations.is_empty(), is_accepted, "lag_ms {lag_ms}");
    }
}

/// A's switch and its order execute by 70 and 80 ms, in either order. The last read is at 100 ms.
#[test]
fn detects_dead_man_switch_that_never_fires() {
    for (switch_index, timeout_ms, is_due) in
        [(0, 30, true), (0, 31, false), (1, 20, true), (1, 21, false)]
    {
        let mut actions = vec![(A, Action::Place(create_order(Side::Sell, 5, 100)))];
        actions
            .insert(switch_index, (A, Action::SetDeadManSwitch { timeout_ms: Some(timeout_ms) }));
        actions.resize(4, (B, Action::CancelAll { pair: PAIR }));
        let report = Scenario::from_actions(actions).check_record();
        let expected = Vec::from_iter(is_due.then_some(ViolationKind::WrongNotification));
        assert_eq!(Vec::from_iter(report.violation_counts.into_keys()), expected, "{timeout_ms}");
    }
}
