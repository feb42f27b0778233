//! The fields of an event have one order, and each occurs at most once.

use qcx_protocol::condition::Condition;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::tag::{EventTag, Tag};
use qcx_protocol::*;
use serde_json::{Value, json};

const ACTION: Action = Action::SetDeadManSwitch { timeout_ms: None };

/// One event for each field, in the order of the encoding.
fn list_single_field_events() -> [Event; 8] {
    let event = || Event::new(OrderNumber(1), ACTION);
    let tag = Tag { id: "a".into(), metadata: String::new() };
    let mut extended = event();
    extended.envelope.extension = Some(vec![1, 2].into());
    [
        extended,
        event().with_stream(stream::StreamPosition { stream: 7, index: 2, after: Some(1) }),
        event().with_absent_tag("b".into()),
        event().with_guard(funds::FundsGuard::Debit { sequence: 4 }),
        event().with_predecessor(OrderNumber(9)),
        event().with_tag(EventTag { tag, known_tag_count: 3 }),
        event().with_bot(std::num::NonZeroU8::MAX),
        event().with_condition(Condition::ExistingAccount),
    ]
}

fn encode_field(event: &Event) -> Vec<u8> {
    let bytes = codec::encode(event);
    bytes[1..bytes.len() - codec::encode(&ACTION).len()].to_vec()
}

fn nest_text(outer: &Event, inner: &Event) -> Value {
    let mut text = json!(outer);
    let field = text["action"].as_object_mut().unwrap().values_mut().next().unwrap();
    field["action"] = json!(inner)["action"].take();
    text
}

#[test]
fn two_fields_decode_only_in_their_order() {
    let events = list_single_field_events();
    for (first_index, first) in events.iter().enumerate() {
        for (second_index, second) in events.iter().enumerate() {
            let bytes =
                [vec![1], encode_field(first), encode_field(second), codec::encode(&ACTION)];
            let from_bytes = codec::decode::<Event>(&bytes.concat()).ok();
            assert_eq!(from_bytes.is_some(), first_index < second_index);
            assert_eq!(serde_json::from_value(nest_text(first, second)).ok(), from_bytes);
            if let Some(event) = from_bytes {
                assert_eq!(codec::encode(&event), bytes.concat());
                assert_eq!(json!(event), nest_text(first, second));
            }
        }
    }
}

#[test]
fn a_long_run_of_fields_is_malformed() {
    for event in list_single_field_events() {
        let bytes = [vec![1], encode_field(&event).repeat(100_000), codec::encode(&ACTION)];
        assert!(codec::decode::<Event>(&bytes.concat()).is_err());
    }
}

#[test]
fn an_error_inside_a_field_names_its_cause() {
    let text = json!({"number": 1, "action": {"bot": {"bot": 1, "action": {"cancel_all": {}}}}});
    let error = serde_json::from_value::<Event>(text).unwrap_err();
    assert_eq!(error.to_string(), "missing field `pair`");
}

#[test]
fn the_envelope_does_not_enlarge_an_event() {
    assert_eq!(size_of::<Event>(), size_of::<(OrderNumber, Action)>());
}
