//! Tags execute at most once, whatever their senders have read.

use crate::harness::*;
use SkipCause::*;
use qcx_protocol::tag::{EventTag, Tag};

const NO_OP: Action = Action::CancelAll { pair: PAIR };
const EXECUTED: Result<Outcome, SkipCause> = Ok(Outcome::CancelledAll { order_count: 0 });

pub fn add_tag(
    id: impl ToString,
    known_tag_count: u64,
    action: impl Into<Instruction>,
) -> Instruction {
    let tag = Tag { id: id.to_string(), metadata: String::new() };
    action.into().with_tag(EventTag { tag, known_tag_count })
}

fn send_tag(shard: &mut TestShard, id: impl ToString, count: u64) -> Result<Outcome, SkipCause> {
    shard.execute_with_key(A, get_owner_key(A), add_tag(id, count, NO_OP))
}

#[test]
fn tag_is_refused_as_a_duplicate_and_after_its_eviction_as_stale() {
    let mut shard = TestShard::with_escrow(100);
    for id in 0..10 {
        assert_eq!(send_tag(&mut shard, id, 0), EXECUTED);
    }
    shard.advance_time(Duration::from_secs(60));
    assert_eq!(send_tag(&mut shard, 10, 0), EXECUTED);
    shard.engine = shard.restore_engine();
    assert_eq!(send_tag(&mut shard, 0, 0), Err(DuplicateTag));
    assert_eq!(shard.execute_with_key(B, get_owner_key(B), add_tag(0, 0, NO_OP)), EXECUTED);

    assert_eq!(send_tag(&mut shard, 11, 3), EXECUTED);
    assert_eq!(send_tag(&mut shard, 2, 2), Err(StaleTagCount));
    assert_eq!(send_tag(&mut shard, 3, 3), Err(DuplicateTag));
    assert_eq!(send_tag(&mut shard, 12, 3), EXECUTED);
}

#[test]
fn unread_tags_are_bounded() {
    let mut shard = TestShard::with_escrow(100);
    let mut requests = Vec::new();
    for first in (1000..1000 + (1 << 17)).step_by(256) {
        let create_event = |id| Event::new(OrderNumber(id), add_tag(id, 0, NO_OP));
        requests.push(shard.wrap_events(A, (first..first + 256).map(create_event).collect()));
    }
    assert!(shard.execute_block(&requests).iter().all(|result| *result == EXECUTED));
    assert_eq!(send_tag(&mut shard, "evicting", 0), EXECUTED);
    assert_eq!(send_tag(&mut shard, 1000, 0), Err(StaleTagCount));
}

#[test]
fn invalid_or_unauthorized_tag_is_skipped() {
    let mut shard = TestShard::with_escrow(100);
    assert_eq!(send_tag(&mut shard, "", 0), Err(InvalidTag));
    assert_eq!(send_tag(&mut shard, "x".repeat(65), 0), Err(InvalidTag));
    assert_eq!(send_tag(&mut shard, "ahead", 1), Err(InvalidTag));
    let key = PublicKey([77; 32]);
    let set_key =
        Action::SetKey(ApiKey { key, scopes: Scopes { trade: true, ..Default::default() } });
    let tagged = add_tag("key", 0, set_key.clone());
    assert_eq!(shard.execute_with_key(A, get_owner_key(A), tagged), Err(InvalidTag));
    shard.assert_applied(A, set_key);
    let withdrawal = Action::Withdraw { asset: QUOTE, amount: Amount(1), address: "a".into() };
    let tagged = add_tag("w", 0, withdrawal);
    assert_eq!(shard.execute_with_key(A, key, tagged.clone()), Err(Unauthorized));
    shard.assert_applied(A, tagged);
}

#[test]
fn standalone_tag_reserves_its_id_without_an_event() {
    let mut shard = TestShard::with_escrow(100);
    let mut keys = (77..).map(|byte| PublicKey([byte; 32]));
    let [reader, trader, withdrawer] =
        [(false, false), (true, false), (false, true)].map(|(trade, withdraw)| {
            let (key, scopes) = (keys.next().unwrap(), Scopes { read: true, trade, withdraw });
            shard.assert_applied(A, Action::SetKey(ApiKey { key, scopes }));
            key
        });
    let (sequence, number) = (shard.engine.sequence(), OrderNumber(1000));
    for (id, key) in [("a", trader), ("b", withdrawer)] {
        let events = vec![Event::new(number, add_tag(id, 0, Action::NoOperation))];
        let requests = [Request { key, ..shard.wrap_events(A, events) }];
        assert_eq!(shard.execute_block(&requests), []);
        let records = Vec::from_iter(shard.list_records());
        assert!(matches!(records[..], [(A, Record::Tagged { .. })]), "{records:?}");
        assert_eq!(shard.execute_block(&requests), [Err(DuplicateTag)]);
        assert_eq!(send_tag(&mut shard, id, 0), Err(DuplicateTag));
    }
    assert_eq!(shard.engine.sequence(), sequence);
    let action = add_tag("c", 0, Action::NoOperation);
    assert_eq!(shard.execute_with_key(A, reader, action), Err(Unauthorized));
    assert_eq!(shard.execute_with_key(A, trader, Action::NoOperation), Err(Unauthorized));
    let action = add_tag("c", 0, crate::bots::add_bot(1, Action::NoOperation));
    assert_eq!(shard.execute_with_key(A, trader, action), Err(InvalidBot));
    assert_eq!(send_tag(&mut shard, "a", 2), EXECUTED);
}
