//! What the gateway writes into an event's tag. The venue's history keeps tags forever, so every
//! later version must decode this format.

use super::command::{Command, Source, check_client_order_id};
use super::legacy;
use crate::clients::Protocol;
use qcx_protocol::event::Action;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::tag::Tag;
use qcx_protocol::{OrderNumber, PairId, Quantity, ShardId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Carries a tag and changes nothing, because a reduction by zero is always rejected. Unlike a
/// standalone tag, it has an outcome and a position in its batch.
pub const CARRIER_ACTION: Action =
    Action::Reduce { pair: PairId(0), target: OrderNumber(0), quantity: Quantity(0) };
/// No client order ID has a space.
const PART_ID_PREFIX: &str = "part ";
const PART_ID_DOMAIN: HashDomain = HashDomain::new("qcx/1/gateway-part-id");

/// Returns the tag ID of one pair's part of the mass cancel `parent_id`.
pub fn derive_part_id(parent_id: &str, pair: &str) -> Arc<str> {
    let digest = PART_ID_DOMAIN.hash_value(&(parent_id, pair));
    format!("{PART_ID_PREFIX}{}", hex::encode(&digest.0[..16])).into()
}

/// Returns the tag ID of the end of the mass cancel `parent_id`. No pair has an empty name.
pub fn derive_end_id(parent_id: &str) -> Arc<str> {
    derive_part_id(parent_id, "")
}

pub fn is_part_id(id: &str) -> bool {
    id.starts_with(PART_ID_PREFIX)
}

/// The parts of a request that its event lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub client_order_id: Arc<str>,
    /// A fence has one if `Call::is_refusal_remembered` holds.
    pub source: Option<Source>,
    /// See `Command::compute_fingerprint`. It is `None` if the label describes no request, except
    /// that a fence has a nonce here.
    pub fingerprint: Option<u64>,
    pub target_client_order_id: Option<Arc<str>>,
    /// It is `None` if the tagged event is the request's own.
    pub purpose: Option<Purpose>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// The carrier stands for a request whose target does not exist.
    UnknownOrder,
    /// The carrier ends a mass cancel of all pairs.
    MassCancelEnd(MassCancelOutcome),
    /// The standalone tag reserves its ID for `shard`, or for nothing in a fence and in the refusal
    /// records of release 0.3.0.
    Reservation { shard: Option<ShardId> },
    /// The label describes an earlier, untagged event of release 0.1.0.
    Import(ImportedEvent),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MassCancelOutcome {
    pub cancelled_count: u64,
    /// Describes the pairs that may have kept their orders.
    pub rejection: Option<String>,
}

/// An event in the shard of the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedEvent {
    pub number: Option<OrderNumber>,
    pub order: Option<OrderNumber>,
    pub feed_index: u64,
}

/// `Tag::metadata` is this tuple as a JSON array: the source, fingerprint, target and purpose.
/// `Queues::get_process_mark` follows it in the tag of a request.
pub type Metadata<P = Purpose> =
    (Option<(Arc<str>, Protocol)>, Option<u64>, Option<Arc<str>>, Option<P>);

impl Label {
    pub fn new(client_order_id: Arc<str>, source: Source, command: &Command) -> Self {
        let purpose = match command {
            Command::MassCancelEnd { outcome, .. } => Some(Purpose::MassCancelEnd(outcome.clone())),
            _ => None,
        };
        Self {
            client_order_id,
            source: Some(source),
            fingerprint: Some(command.compute_fingerprint()),
            target_client_order_id: command.get_target_client_order_id(),
            purpose,
        }
    }

    /// Returns a label that describes no request.
    pub fn from_id(client_order_id: Arc<str>, purpose: Option<Purpose>) -> Self {
        let (source, fingerprint, target_client_order_id) = Default::default();
        Self { client_order_id, source, fingerprint, target_client_order_id, purpose }
    }

    pub fn into_tag(self) -> Tag {
        let source = self.source.map(|source| (source.client, source.protocol));
        let metadata: Metadata =
            (source, self.fingerprint, self.target_client_order_id, self.purpose);
        let metadata = serde_json::to_string(&metadata).expect("the metadata has only text keys");
        Tag { id: self.client_order_id.to_string(), metadata }
    }

    /// Returns `None` if `tag.id` is neither a client order ID nor a part ID. Another program's
    /// metadata gives a label that matches no request, so its ID counts as used.
    pub fn from_tag(tag: &Tag) -> Option<Self> {
        if !is_part_id(&tag.id) {
            check_client_order_id(&tag.id).ok()?;
        }
        let (source, fingerprint, target_client_order_id, purpose): Metadata =
            (serde_json::from_str(&tag.metadata).ok())
                .or_else(|| legacy::decode_metadata(&tag.metadata))
                .unwrap_or((None, Some(0), None, None));
        let source = source.map(|(client, protocol)| Source { client, protocol });
        let client_order_id = tag.id[..].into();
        Some(Self { client_order_id, source, fingerprint, target_client_order_id, purpose })
    }
}

#[cfg(test)]
mod tests {
    use super::super::command::OrderReference;
    use super::*;

    #[test]
    fn tag_format_is_stable() {
        let source = Source { client: "desk".into(), protocol: Protocol::Fix };
        let command = Command::Cancel(OrderReference::ClientOrderId("ask".into()));
        let outcome = MassCancelOutcome { cancelled_count: 2, rejection: None };
        for (purpose, expected) in [
            (None, "null"),
            (Some(Purpose::UnknownOrder), r#""unknown_order""#),
            (
                Some(Purpose::MassCancelEnd(outcome)),
                r#"{"mass_cancel_end":{"cancelled_count":2,"rejection":null}}"#,
            ),
            (
                Some(Purpose::Reservation { shard: Some(ShardId(2)) }),
                r#"{"reservation":{"shard":2}}"#,
            ),
            (
                Some(Purpose::Import(ImportedEvent { number: None, order: None, feed_index: 4 })),
                r#"{"import":{"number":null,"order":null,"feed_index":4}}"#,
            ),
        ] {
            let label = Label { purpose, ..Label::new("cancel".into(), source.clone(), &command) };
            let tag = label.clone().into_tag();
            let expected = format!(r#"[["desk","fix"],14119501599925929926,"ask",{expected}]"#);
            assert_eq!(tag.metadata, expected);
            assert_eq!(Label::from_tag(&tag), Some(label));
        }
    }
}
