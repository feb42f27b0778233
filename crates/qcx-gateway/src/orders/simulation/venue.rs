//! Real shard engines, and the history against which the answers are checked.

use super::super::label::{Label, Purpose};
use qcx_engine::{LeafBuffer, ShardEngine};
use qcx_protocol::event::{Action, Event};
use qcx_protocol::outcome::{AccountUpdate, Leaf, Record};
use qcx_protocol::request::{ApprovalStatement, Request};
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub const ACCOUNT: AccountId = AccountId(1);
pub const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

#[derive(Clone, Copy, Debug)]
pub struct Execution {
    pub sequence: Sequence,
    pub feed_index: u64,
    pub is_placement: bool,
}

pub struct Shard {
    engine: ShardEngine,
    pub feed: Vec<AccountUpdate>,
    pub number_indexes: BTreeMap<OrderNumber, u64>,
    pub executions: BTreeMap<Arc<str>, Execution>,
    next_label: Option<Label>,
}

pub struct Venue {
    pub genesis: Genesis,
    pub shards: Vec<Shard>,
    pub is_disk_full: bool,
    cluster_id: Digest,
    key: SecretKey,
}

pub fn to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_millis(time_ms)
}

impl Venue {
    /// The account has the base asset in each shard.
    pub fn new(format_version: u32) -> Self {
        let genesis = Genesis { format_version, ..create_test_genesis(2, 1) };
        let (engine_venue, key) = (qcx_engine::Venue::new(&genesis), derive_test_key("account", 1));
        let shards = SHARDS.map(|shard| Shard {
            engine: ShardEngine::new(&engine_venue, shard),
            feed: Vec::new(),
            number_indexes: BTreeMap::new(),
            executions: BTreeMap::new(),
            next_label: None,
        });
        let cluster_id = Committee::from_genesis(&genesis).cluster_id;
        let mut venue =
            Self { genesis, shards: shards.into(), is_disk_full: false, cluster_id, key };
        for shard in SHARDS {
            let (asset, amount) = (AssetId(u32::from(shard.0) + 1), Amount::from_integer(1 << 30));
            let events = vec![
                Event::new(OrderNumber(1), Action::Register { owner_key: venue.key.public_key() }),
                Event::new(OrderNumber(2), Action::Deposit { asset, amount }),
            ];
            let expires_at = Timestamp::MAX;
            let statement =
                ApprovalStatement { shard, account: ACCOUNT, events: &events, expires_at };
            let approvals = [0, 1]
                .map(|index| statement.sign(&cluster_id, &derive_test_key("custodian", index)));
            let request = Request {
                approvals: approvals.into(),
                ..venue.create_request(shard, events, expires_at)
            };
            venue.execute_batch(shard, vec![request], 0);
        }
        venue
    }

    pub fn admits_events(&self, events: &[Event]) -> bool {
        let is_cancellation =
            |event: &Event| matches!(event.action, Action::Cancel { .. } | Action::Reduce { .. });
        !self.is_disk_full || events.iter().all(is_cancellation)
    }

    pub fn create_request(
        &self,
        shard: ShardId,
        events: Vec<Event>,
        expires_at: Timestamp,
    ) -> Request {
        let (key, approvals) = (self.key.public_key(), Vec::new());
        Request { shard, account: ACCOUNT, key, after: None, expires_at, events, approvals }
    }

    /// Returns the batch's updates, including those of skipped events.
    pub fn execute_batch(
        &mut self,
        shard: ShardId,
        requests: Vec<Request>,
        time_ms: u64,
    ) -> Vec<AccountUpdate> {
        let (shard, time) = (&mut self.shards[usize::from(shard.0)], to_timestamp(time_ms));
        for request in requests {
            let signed = SignedRequest::sign(request, &self.cluster_id, &self.key).unwrap();
            shard.engine.execute_request(&signed.decode_part(0), time);
        }
        let mut leaves = LeafBuffer::default();
        shard.engine.finish_batch(time, &mut leaves);
        let updates = leaves.iter().filter_map(|leaf| match codec::decode(leaf.bytes).unwrap() {
            Leaf::Account(update) => Some(update),
            Leaf::Market(_) => None,
        });
        updates.inspect(|update| shard.record_update(update)).collect()
    }
}

impl Shard {
    /// Checks that no ID executes twice, and that each certified `unknown_order` is true.
    fn record_update(&mut self, update: &AccountUpdate) {
        let Some(feed_index) = update.feed_index else { return };
        self.feed.push(update.clone());
        for record in &update.records {
            if let Record::Tagged { event_tag, .. } = record {
                self.next_label = Label::from_tag(event_tag).filter(|label| label.source.is_some());
            }
            let &Record::Executed { sequence, ref event, .. } = record else { continue };
            self.number_indexes.insert(event.number, feed_index);
            let Some(label) = self.next_label.take() else { continue };
            if matches!(label.purpose, Some(Purpose::Reservation { .. })) {
                assert_eq!(event.action, Action::NoOperation, "{label:?} is not on a fence");
                continue;
            }
            if label.purpose == Some(Purpose::UnknownOrder) {
                let target = self.executions.get(label.target_client_order_id.as_ref().unwrap());
                assert!(
                    target.is_none_or(|target| !target.is_placement),
                    "{label:?} denies {target:?}"
                );
            }
            let is_placement = matches!(event.action, Action::Place(_));
            let execution = Execution { sequence, feed_index, is_placement };
            let previous = self.executions.insert(label.client_order_id.clone(), execution);
            assert!(previous.is_none(), "{label:?} has executed before, as {previous:?}");
        }
    }
}
