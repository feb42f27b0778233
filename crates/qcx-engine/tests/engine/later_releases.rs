//! What a shard does with requests that it cannot execute: those of later releases, and false ones.

use crate::harness::*;
use qcx_protocol::testing::{create_echo_action, create_unsigned_request};

const CANCEL: Action = Action::CancelAll { pair: PAIR };
const EXECUTED: Result<Outcome, SkipCause> = Ok(Outcome::CancelledAll { order_count: 0 });
const UNSUPPORTED: Result<Outcome, SkipCause> = Err(SkipCause::UnsupportedEvent);
const FLAGS_INDEX: usize = 64;

/// Returns the records of `request` after `change` to its bytes.
fn execute_changed_request(
    shard: &mut TestShard,
    request: &Request,
    change: impl FnOnce(&mut Vec<u8>),
) -> Vec<Record> {
    let mut bytes = create_unsigned_request(request).as_bytes().to_vec();
    change(&mut bytes);
    let part = SignedRequest::from_bytes(&bytes).unwrap().decode_part(0);
    let mut leaves = LeafBuffer::default();
    execute_requests(std::slice::from_mut(&mut shard.engine), [(0, &part)], shard.time);
    shard.engine.finish_batch(shard.time, &mut leaves);
    let records = leaves.iter().flat_map(|leaf| match codec::decode(leaf.bytes).unwrap() {
        Leaf::Account(update) => update.records,
        Leaf::Market(_) => Vec::new(),
    });
    records.collect()
}

#[test]
fn unsupported_event_is_skipped_and_the_rest_of_its_request_executes() {
    let mut shard = TestShard::with_escrow(1);
    let mut extended = Instruction::from(CANCEL);
    extended.envelope.extension = Some(vec![1, 2, 3].into());
    for unsupported in [create_echo_action(7).into(), extended] {
        let request = shard.create_request(A, [unsupported, CANCEL.into()]);
        assert_eq!(shard.execute_block(std::slice::from_ref(&request)), [EXECUTED, UNSUPPORTED]);
        let Some((_, Record::Skipped { event, .. })) = shard.list_records().last() else {
            panic!()
        };
        assert_eq!(*event, request.events[0]);
        let reuse = shard.wrap_events(A, vec![Event::new(request.events[0].number, CANCEL)]);
        assert_eq!(shard.execute_block(&[reuse]), [EXECUTED]);
    }
}

/// Its number space would depend on whether the release knows the action.
#[test]
fn unsupported_event_never_waits_for_a_predecessor() {
    let mut shard = TestShard::with_escrow(1);
    let request = shard.create_request(A, [create_echo_action(7), CANCEL]);
    let waiting = Request { after: Some(OrderNumber(1_000)), ..request };
    assert_eq!(shard.execute_block(&[waiting]), [UNSUPPORTED]);
    let predecessor = shard.wrap_events(A, vec![Event::new(OrderNumber(1_000), CANCEL)]);
    assert_eq!(shard.execute_block(&[predecessor]), [EXECUTED, EXECUTED]);
}

#[test]
fn order_in_a_request_that_is_declared_as_cancellations_is_skipped() {
    let mut shard = TestShard::with_escrow(100);
    let request = shard.create_request(A, [Action::Place(create_buy(1, 1)), CANCEL]);
    let records = execute_changed_request(&mut shard, &request, |bytes| bytes[FLAGS_INDEX] = 0);
    let [Record::Executed { event, outcome, .. }, Record::Skipped { cause, .. }] = &records[..]
    else {
        panic!("{records:?}")
    };
    assert_eq!((&event.action, Ok(outcome.clone())), (&CANCEL, EXECUTED));
    assert_eq!(*cause, SkipCause::WrongClass);
}

#[test]
fn cancellation_may_be_declared_as_ordinary() {
    let mut shard = TestShard::with_escrow(100);
    let request = shard.create_request(A, [CANCEL]);
    let records = execute_changed_request(&mut shard, &request, |bytes| bytes[FLAGS_INDEX] = 1);
    assert!(matches!(records[..], [Record::Executed { .. }]));
}

#[test]
fn part_with_a_false_event_count_or_an_unknown_flag_changes_nothing() {
    const EVENT_COUNT_INDEX: usize = 109;
    let mut shard = TestShard::with_escrow(100);
    let (request, sequence) = (shard.create_request(A, [CANCEL, CANCEL]), shard.engine.sequence());
    for (index, value, expected) in [
        (EVENT_COUNT_INDEX, 0, SkipCause::MalformedPayload),
        (EVENT_COUNT_INDEX, 2, SkipCause::MalformedPayload),
        (FLAGS_INDEX, 0x40, SkipCause::UnsupportedEvent),
    ] {
        let records = execute_changed_request(&mut shard, &request, |bytes| bytes[index] = value);
        assert!(matches!(records[..], [Record::SkippedPart { cause, .. }] if cause == expected));
    }
    assert_eq!(shard.engine.sequence(), sequence);
}

#[test]
fn only_an_approved_activation_of_a_later_version_invalidates_the_engine() {
    let mut shard = TestShard::with_escrow(1);
    let version = RulesNumber(RulesVersion::LATEST.to_number() + 1);
    let request = shard.create_request(A, [Action::ActivateRules { version }]);
    let unapproved = Request { approvals: request.approvals[..1].to_vec(), ..request.clone() };
    assert_eq!(shard.execute_block(&[unapproved]), [Err(SkipCause::Unauthorized)]);
    assert_eq!(shard.engine.missing_rules(), None);
    execute_changed_request(&mut shard, &request, |_| {});
    assert_eq!(shard.engine.missing_rules(), Some(version));
}

#[test]
fn snapshot_of_later_rules_names_their_version() {
    let shard = TestShard::with_escrow(1);
    let mut bytes = shard.engine.create_snapshot().encode();
    bytes[1] += 1;
    let expected = RulesNumber(RulesVersion::LATEST.to_number() + 1);
    let error = ShardSnapshot::decode(&shard.venue, &bytes).unwrap_err();
    assert_eq!(error, qcx_engine::SnapshotError::MissingRules(expected));
}

#[test]
fn activation_that_skips_a_version_after_5_is_rejected_and_leaves_the_engine_valid() {
    for format_version in 1..=RulesVersion::LATEST.to_number() {
        let mut shard = TestShard::new(&Genesis { format_version, ..GENESIS.clone() }, 0);
        for version in [format_version.max(5) + 2, 99, u32::MAX].map(RulesNumber) {
            let action = Action::ActivateRules { version };
            shard.assert_rejected(A, action, RejectReason::UnsupportedAction);
        }
        assert_eq!(shard.engine.missing_rules(), None);
    }
}
