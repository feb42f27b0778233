//! Streams order a sender's events across requests, and `absent_tag_id` proves an ID unused.

use crate::harness::*;
use crate::tags::add_tag;
use SkipCause::*;
use qcx_protocol::stream::{MAX_STREAM_COUNT, StreamPosition};

const NO_OP: Action = Action::CancelAll { pair: PAIR };
const EXECUTED: Result<Outcome, SkipCause> = Ok(Outcome::CancelledAll { order_count: 0 });
const STREAM: u64 = 7;

/// The event's number is 1,000 + `index`, and it follows the previous index unless `index` is 1.
fn create_event(index: u64, action: impl Into<Instruction>) -> Event {
    let position = StreamPosition { stream: STREAM, index, after: (index > 1).then(|| index - 1) };
    Event::new(OrderNumber(1000 + index), action.into().with_stream(position))
}

fn create_dependent(index: u64, action: impl Into<Instruction>) -> Event {
    create_event(index, action).with_predecessor(OrderNumber(999 + index))
}

fn send_events(shard: &mut TestShard, events: &[Event]) -> Vec<Result<Outcome, SkipCause>> {
    let requests = events.iter().map(|event| shard.wrap_events(A, vec![event.clone()]));
    shard.execute_block(&Vec::from_iter(requests))
}

fn list_executed_numbers(shard: &TestShard) -> Vec<u64> {
    let numbers = shard.list_records().filter_map(|(_, record)| match record {
        Record::Executed { event, .. } => Some(event.number.0),
        _ => None,
    });
    numbers.collect()
}

#[test]
fn requests_in_reverse_order_execute_in_stream_order_without_a_skip() {
    let mut shard = TestShard::with_escrow(100);
    for index in [4, 3, 2] {
        assert_eq!(send_events(&mut shard, &[create_dependent(index, NO_OP)]), []);
    }
    assert_eq!(send_events(&mut shard, &[create_event(1, NO_OP)]), [EXECUTED; 4]);
    assert_eq!(list_executed_numbers(&shard), [1001, 1002, 1003, 1004]);
}

#[test]
fn used_number_releases_its_successor_only_at_its_position() {
    let mut shard = TestShard::with_escrow(100);
    assert_eq!(send_events(&mut shard, &[Event::new(OrderNumber(1002), NO_OP)]), [EXECUTED]);
    assert_eq!(send_events(&mut shard, &[create_event(2, NO_OP), create_event(3, NO_OP)]), []);
    let results = send_events(&mut shard, &[create_event(1, NO_OP)]);
    assert_eq!(results, [EXECUTED, EXECUTED, Err(Duplicate)]);
    assert_eq!(list_executed_numbers(&shard), [1001, 1003]);
}

#[test]
fn skipped_event_skips_its_dependents_at_once() {
    for (foreign_event, cause) in [
        (Event::new(OrderNumber(1002), NO_OP), Duplicate),
        (Event::new(OrderNumber(900), add_tag("id", 0, NO_OP)), DuplicateTag),
    ] {
        let mut shard = TestShard::with_escrow(100);
        assert_eq!(send_events(&mut shard, &[foreign_event]), [EXECUTED]);
        let events = [
            create_dependent(4, NO_OP),
            create_dependent(3, NO_OP),
            create_event(1, NO_OP),
            create_dependent(2, add_tag("id", 0, NO_OP)),
        ];
        let expected = [EXECUTED, Err(cause), Err(PredecessorSkipped), Err(PredecessorSkipped)];
        assert_eq!(send_events(&mut shard, &events), expected);
    }
}

#[test]
fn unauthorized_or_early_event_does_not_advance_the_stream() {
    let mut shard = TestShard::with_escrow(100);
    assert_eq!(send_events(&mut shard, &[create_event(3, NO_OP)]), []);
    let event = Event::new(OrderNumber(900), NO_OP);
    let early = shard.wrap_events(A, vec![event, create_event(2, NO_OP)]);
    assert_eq!(shard.execute_block(&[early]), [EXECUTED, Err(PredecessorMissing)]);
    let position = StreamPosition { stream: STREAM, index: 9, after: None };
    let result = shard.execute_with_key(A, get_owner_key(B), NO_OP.with_stream(position));
    assert_eq!(result, Err(Unauthorized));
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "a".into() };
    shard.assert_applied(A, withdrawal.with_stream(position));
    assert_eq!(shard.advance_time(Duration::from_secs(2)), [Err(PredecessorMissing)]);
}

#[test]
fn evicted_stream_skips_its_next_event() {
    for (format_version, other_count, expected) in [
        (6, MAX_STREAM_COUNT - 1, [vec![EXECUTED], vec![]]),
        (6, MAX_STREAM_COUNT, [vec![Err(PredecessorMissing)], vec![]]),
        (5, MAX_STREAM_COUNT, [vec![], vec![Err(PredecessorMissing)]]),
    ] {
        let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
        shard.register_account(A, &[]);
        assert_eq!(send_events(&mut shard, &[create_event(1, NO_OP)]), [EXECUTED]);
        shard.advance_time(Duration::from_secs(1));
        let open_stream =
            |stream| NO_OP.with_stream(StreamPosition { stream, index: 1, after: None });
        let request = shard.create_request(A, (100..).take(other_count).map(open_stream));
        shard.execute_block(&[request]);
        let results = send_events(&mut shard, &[create_dependent(2, NO_OP)]);
        assert_eq!([results, shard.advance_time(Duration::from_secs(2))], expected);
    }
}

#[test]
fn only_an_event_that_can_have_a_tag_joins_a_stream() {
    let mut shard = TestShard::with_escrow(100);
    let transfer_back =
        Action::TransferBack { source: ShardId(1), asset: QUOTE, amount: Amount(1) };
    for action in
        [transfer_back.into(), Action::NoOperation.into(), add_tag("a", 0, Action::NoOperation)]
    {
        assert_eq!(send_events(&mut shard, &[create_event(1, action)]), [Err(InvalidTag)]);
    }
}

#[test]
fn absent_tag_is_checked_against_the_unread_tags() {
    let mut shard = TestShard::with_escrow(100);
    let mut send = |action| shard.execute_with_key(A, get_owner_key(A), action);
    let require_absence = |id, count| add_tag(id, count, NO_OP).with_absent_tag("target".into());
    assert_eq!(send(require_absence("a", 0)), EXECUTED);
    assert_eq!(send(add_tag("target", 0, NO_OP)), EXECUTED);
    assert_eq!(send(require_absence("b", 1)), Err(DuplicateTag));
    assert_eq!(send(require_absence("b", 2)), EXECUTED);
    assert_eq!(send(NO_OP.with_absent_tag("target".into())), Err(InvalidTag));
    assert_eq!(send(add_tag("c", 0, NO_OP).with_absent_tag("x".repeat(65))), Err(InvalidTag));
}

#[test]
fn earlier_rules_skip_both_fields() {
    let mut shard = TestShard::new(&Genesis { format_version: 4, ..GENESIS.clone() }, 0);
    shard.register_account(A, &[]);
    let absence = Event::new(OrderNumber(900), add_tag("a", 0, NO_OP).with_absent_tag("b".into()));
    let results = send_events(&mut shard, &[create_event(2, NO_OP), absence]);
    assert_eq!(results, [const { Err(UnsupportedEvent) }; 2]);
}

#[test]
fn duplicate_that_waits_for_a_number_holds_its_stream_back() {
    let mut shard = TestShard::with_escrow(100);
    assert_eq!(send_events(&mut shard, &[Event::new(OrderNumber(1001), NO_OP)]), [EXECUTED]);
    let duplicate = shard.wrap_events(A, vec![create_event(1, NO_OP)]);
    let duplicate = Request { after: Some(OrderNumber(900)), ..duplicate };
    let successor = shard.wrap_events(A, vec![create_event(2, NO_OP)]);
    assert_eq!(shard.execute_block(&[duplicate, successor]), []);
    send_events(&mut shard, &[Event::new(OrderNumber(900), NO_OP)]);
    assert_eq!(list_executed_numbers(&shard), [900, 1002]);
}
