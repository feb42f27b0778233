//! What the gateway writes into an event's tag. The venue's history keeps tags forever, so every
//! later version must decode this format.

use super::command::{Command, Source, check_client_order_id};
use crate::clients::Protocol;
use qcx_protocol::event::Action;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::tag::Tag;
use qcx_protocol::{OrderNumber, PairId, Quantity, ShardId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Carries a tag and changes nothing, because a reduction by zero is always rejected.
pub const CARRIER_ACTION: Action =
    Action::Reduce { pair: PairId(0), target: OrderNumber(0), quantity: Quantity(0) };
/// No client order ID has a space.
const PART_ID_PREFIX: &str = "part ";
const PART_ID_DOMAIN: HashDomain = HashDomain::new("qcx/1/gateway-part-id");

/// Ends the metadata of a tag in a home shard that has all IDs. Release 0.2.0 ignores whitespace
/// after the JSON value, but would not decode another element.
pub const HOME_SHARD_SUFFIX: char = ' ';

/// Returns the tag ID of one pair's part of the request `parent_id`.
pub fn derive_part_id(parent_id: &str, pair: &str) -> Arc<str> {
    let digest = PART_ID_DOMAIN.hash_value(&(parent_id, pair));
    format!("{PART_ID_PREFIX}{}", hex::encode(&digest.0[..16])).into()
}

pub fn is_part_id(id: &str) -> bool {
    id.starts_with(PART_ID_PREFIX)
}

/// The parts of a request that its event lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub client_order_id: Arc<str>,
    pub source: Option<Source>,
    /// See `Command::compute_fingerprint`. `None` for an imported request that had been pruned.
    pub fingerprint: Option<u64>,
    pub target_client_order_id: Option<Arc<str>>,
    /// Set if the label describes an earlier, untagged event instead of the one that carries it.
    pub import: Option<ImportedEvent>,
}

/// An event in the shard of the tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedEvent {
    pub number: Option<OrderNumber>,
    pub order: Option<OrderNumber>,
    pub feed_index: u64,
}

/// `Tag::metadata` is this tuple as a JSON array.
type Metadata =
    (Option<(Arc<str>, Protocol)>, Option<u64>, Option<Arc<str>>, Option<ImportedEvent>);

impl Label {
    pub fn new(client_order_id: Arc<str>, source: Source, command: &Command) -> Self {
        Self {
            client_order_id,
            source: Some(source),
            fingerprint: Some(command.compute_fingerprint()),
            target_client_order_id: command.get_target_client_order_id(),
            import: None,
        }
    }

    /// A claim is an import from feed index 0, which does not exist, with `shard` as its fingerprint.
    pub fn new_claim(client_order_id: Arc<str>, shard: ShardId) -> Self {
        Self {
            client_order_id,
            source: None,
            fingerprint: Some(shard.0.into()),
            target_client_order_id: None,
            import: Some(ImportedEvent { number: None, order: None, feed_index: 0 }),
        }
    }

    /// The record of a refusal is a claim with the source and the fingerprint of its request.
    pub fn new_refusal(client_order_id: Arc<str>, source: Source, command: &Command) -> Self {
        let (source, fingerprint) = (Some(source), Some(command.compute_fingerprint()));
        Self { source, fingerprint, ..Self::new_claim(client_order_id, ShardId::default()) }
    }

    /// A refusal that covers only identical requests has an empty target.
    pub fn new_rejection(client_order_id: Arc<str>, source: Source, command: &Command) -> Self {
        let target_client_order_id = Some("".into());
        Self { target_client_order_id, ..Self::new_refusal(client_order_id, source, command) }
    }

    pub fn is_rejection(&self) -> bool {
        self.target_client_order_id.as_deref() == Some("")
    }

    /// Marks a claim or a refusal as a standalone tag. Earlier builds sent them on rejected events.
    /// The tag's update can lack a sequence number, so the label states the shard's recovery epoch.
    pub fn into_standalone(self, recovery_epoch: u64) -> Self {
        let number = Some(OrderNumber(recovery_epoch));
        Self { import: Some(ImportedEvent { number, order: None, feed_index: 0 }), ..self }
    }

    /// Returns the argument of `into_standalone`.
    pub fn get_standalone_epoch(&self) -> Option<u64> {
        Some(self.import.filter(|import| import.feed_index == 0)?.number?.0)
    }

    pub fn get_refused_request(&self) -> Option<(&Source, u64)> {
        self.import.filter(|import| import.feed_index == 0)?;
        self.source.as_ref().zip(self.fingerprint)
    }

    pub fn get_claimed_shard(&self) -> Option<ShardId> {
        self.import.filter(|import| import.feed_index == 0 && self.source.is_none())?;
        self.fingerprint?.try_into().ok().map(ShardId)
    }

    pub fn into_tag(self) -> Tag {
        let source = self.source.map(|source| (source.client, source.protocol));
        let metadata: Metadata =
            (source, self.fingerprint, self.target_client_order_id, self.import);
        let metadata = serde_json::to_string(&metadata).expect("the metadata has no map");
        Tag { id: self.client_order_id.to_string(), metadata }
    }

    /// Returns `None` if `tag.id` is neither a client order ID nor a part ID. Another program's
    /// metadata gives a label that matches no request, so its ID is reserved.
    pub fn from_tag(tag: &Tag) -> Option<Self> {
        if !is_part_id(&tag.id) {
            check_client_order_id(&tag.id).ok()?;
        }
        let (source, fingerprint, target_client_order_id, import): Metadata =
            serde_json::from_str(&tag.metadata).unwrap_or((None, Some(0), None, None));
        let source = source.map(|(client, protocol)| Source { client, protocol });
        let client_order_id = tag.id[..].into();
        Some(Self { client_order_id, source, fingerprint, target_client_order_id, import })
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
        let label = Label::new("cancel".into(), source, &command);
        let tag = label.clone().into_tag();
        assert_eq!(tag.metadata, r#"[["desk","fix"],14119501599925929926,"ask",null]"#);
        assert_eq!(Label::from_tag(&tag), Some(label));
        let claim = Label::new_claim("ask".into(), ShardId(2)).into_standalone(3);
        let expected = r#"[null,2,null,{"number":3,"order":null,"feed_index":0}]"#;
        assert_eq!(claim.into_tag().metadata, expected);
    }
}
