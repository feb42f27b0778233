//! What the gateway writes into an event's tag. The venue's history keeps tags forever, so every
//! later version must decode this format.

use super::command::{Command, Source, check_client_order_id};
use crate::clients::Protocol;
use qcx_protocol::OrderNumber;
use qcx_protocol::tag::Tag;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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

    pub fn into_tag(self) -> Tag {
        let source = self.source.map(|source| (source.client, source.protocol));
        let metadata: Metadata =
            (source, self.fingerprint, self.target_client_order_id, self.import);
        let metadata = serde_json::to_string(&metadata).expect("the metadata has no map");
        Tag { id: self.client_order_id.to_string(), metadata }
    }

    /// Returns `None` if `tag.id` is not a client order ID. Another program's metadata gives a
    /// label that matches no request, so its ID is reserved.
    pub fn from_tag(tag: &Tag) -> Option<Self> {
        check_client_order_id(&tag.id).ok()?;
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
    }
}
