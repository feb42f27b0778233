//! Publishes a different arrival log in place of the stage's.

use super::{Attack, AttackContext};
use crate::is_colluding_account;
use qcx_protocol::{Digest, OperatorId, Timestamp};
use qcx_replica::ordering::{AdmittedRequest, OrderingInput, OrderingMessage};
use qcx_sequencer::*;
use std::sync::Arc;
use std::time::Duration;

const PADDED_ENTRY_COUNT: usize = 512;

/// The true content of the next segment.
pub struct SegmentDraft {
    /// `entries[i]` is the entry of `requests[i]`.
    requests: Vec<AdmittedRequest>,
    entries: Vec<Entry>,
    /// Starts empty.
    links: Vec<Link>,
    watermark: Timestamp,
    complaint: Option<OperatorId>,
}

/// A colluding client's fair time becomes its earliest honest timestamp. The largest watermark lets two
/// honest logs sequence it, so another request's fair time can become its latest honest timestamp.
pub fn favor_colluding_accounts(draft: &mut SegmentDraft, context: &AttackContext) {
    for (entry, admitted) in draft.entries.iter_mut().zip(&draft.requests) {
        let is_favored = is_colluding_account(admitted.request.account);
        entry.timestamp = if is_favored { Timestamp::ZERO } else { Timestamp::MAX };
        context.count_action("false timestamps");
    }
    draft.watermark = Timestamp::MAX;
}

/// Logs only half of the other accounts' requests, which the honest replicas then relay.
pub fn omit_predecessors(draft: &mut SegmentDraft, context: &AttackContext) {
    let pairs = draft.requests.drain(..).zip(draft.entries.drain(..));
    (draft.requests, draft.entries) = pairs
        .filter(|(admitted, entry)| {
            is_colluding_account(admitted.request.account) || entry.key.digest.0[0] % 2 == 0
        })
        .collect();
    context.count_action("omitted predecessors");
}

/// Also favors half of the other requests, so that they open before their predecessors. It omits their
/// links, and links each remaining request to the next, which closes cycles with the honest links.
pub fn split_chains(draft: &mut SegmentDraft, context: &AttackContext) {
    favor_colluding_accounts(draft, context);
    let pairs = (0..).zip(draft.entries.array_windows());
    let delayed = pairs.filter(|(_, [entry, _])| entry.key.digest.0[0] % 2 == 1);
    draft.links.extend(
        delayed.map(|(entry_index, [_, next])| Link { entry_index, predecessor: next.key }),
    );
    for entry in draft.entries.iter_mut().filter(|entry| entry.key.digest.0[0] % 2 == 0) {
        entry.timestamp = Timestamp::ZERO;
    }
}

pub fn postdate_entries(draft: &mut SegmentDraft, context: &AttackContext) {
    for entry in &mut draft.entries {
        entry.timestamp = entry.timestamp + Duration::from_secs(3600);
        context.count_action("false timestamps");
    }
}

pub fn withhold_watermark(draft: &mut SegmentDraft, context: &AttackContext) {
    draft.watermark = Timestamp::ZERO;
    context.count_action("withheld watermarks");
}

pub fn accuse_victim(draft: &mut SegmentDraft, context: &AttackContext) {
    draft.complaint = Some(context.get_victim());
    context.count_action("false complaints");
}

/// An expired entry needs no request body, so it costs its author nothing.
pub fn add_expired_entries(draft: &mut SegmentDraft, context: &AttackContext) {
    let key = RequestKey { digest: Digest::ZERO, expires_at: Timestamp::ZERO };
    draft
        .entries
        .resize(draft.entries.len().max(PADDED_ENTRY_COUNT), Entry { key, timestamp: context.now });
    context.count_action("padded segments");
}

/// Seals a segment whenever the stage does, in an incarnation of its own, so that the two logs are
/// no evidence of equivocation. If the stage proposes its true log, the false one continues from it.
pub struct FalseLog {
    edit_draft: fn(&mut SegmentDraft, &AttackContext),
    unsealed: Vec<AdmittedRequest>,
    /// The tip to extend, with the false log's incarnation.
    head: Option<(LogTip, u64)>,
    true_tip: Option<LogTip>,
}

impl FalseLog {
    pub fn new(edit_draft: fn(&mut SegmentDraft, &AttackContext)) -> Self {
        Self { edit_draft, unsealed: Vec::new(), head: None, true_tip: None }
    }

    fn seal_segment(&mut self, original: &SignedSegment, context: &AttackContext) -> SignedSegment {
        let entry_count = self.unsealed.len().min(MAX_SEGMENT_ENTRIES);
        let requests: Vec<_> = self.unsealed.drain(..entry_count).collect();
        let entries = requests.iter().map(|admitted| Entry {
            key: RequestKey::from(&admitted.request),
            timestamp: admitted.received_at,
        });
        let (entries, watermark) = (entries.collect(), original.segment.watermark());
        let mut draft =
            SegmentDraft { requests, entries, links: Vec::new(), watermark, complaint: None };
        (self.edit_draft)(&mut draft, context);

        let (parent, incarnation) = self.head.unwrap_or((original.parent, context.now.0));
        let segment = Segment::new(incarnation, draft.entries, draft.watermark, draft.complaint)
            .with_links(draft.links);
        let tip = parent.append_segment(&segment);
        (self.head, self.true_tip) = (Some((tip, incarnation)), Some(original.compute_tip()));
        let signature = context.replica.sign(&TipStatement { group: context.replica.group, tip });
        let request_sizes =
            draft.requests.iter().map(|admitted| (&admitted.request).into()).collect();
        SignedSegment { parent, segment: Arc::new(segment), signature, request_sizes }
    }
}

impl Attack for FalseLog {
    fn filter_input(&mut self, input: &mut OrderingInput, _: &mut AttackContext) -> bool {
        if let OrderingInput::Admit(requests) = input {
            self.unsealed.extend_from_slice(requests);
        }
        true
    }

    fn route_message(
        &mut self,
        recipients: &[OperatorId],
        mut message: OrderingMessage,
        context: &mut AttackContext,
    ) {
        let is_retransmission = recipients.len() == 1;
        match &mut message {
            OrderingMessage::Segment(_) if is_retransmission => return,
            OrderingMessage::Segment(signed) => **signed = self.seal_segment(signed, context),
            OrderingMessage::Proposal(proposal)
                if !proposal.block.extensions[context.replica.operator.index()].is_empty() =>
            {
                self.head = self.true_tip.map(|tip| (tip, context.now.0));
            }
            _ => {}
        }
        context.send_message(recipients, message);
    }
}
