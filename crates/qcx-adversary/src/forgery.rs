//! False results, answers and state transfers. Each carries the operator's valid signature.

use crate::{FALSE_SUBKEY, select_victim};
use bytes::Bytes;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::Header;
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::message::NodeMessage;
use qcx_protocol::outcome::{Leaf, Outcome, Record, RejectReason};
use qcx_protocol::query::QueryError;
use qcx_protocol::{Digest, Height, OperatorId, codec};
use qcx_replica::checkpoints::CheckpointMessage;
use qcx_replica::execution::{ExecutedBatch, ExecutionMessage};
use qcx_replica::frontend::FrontendNotice;
use qcx_replica::history::HistoryMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_replica::{Effect, PeerMessage, ReplicaContext};
use std::sync::Arc;
use std::time::Duration;

const HEIGHT_OFFSET: Height = 1 << 40;
const TIME_OFFSET: Duration = Duration::from_secs(3600);

/// Edits an effect of any stage, and returns the name of the action if it did.
pub type Forgery = fn(&ReplicaContext, &mut Effect) -> Option<&'static str>;

pub fn forge_outcomes(context: &ReplicaContext, effect: &mut Effect) -> Option<&'static str> {
    if edit_peer_headers(context, effect, |header| header.state_root = Digest::ZERO) {
        return Some("forged state roots");
    }
    edit_batch(context, effect, |batch| {
        for bytes in &mut batch.leaves {
            let Ok(Leaf::Account(mut update)) = codec::decode(bytes) else { continue };
            update.records.iter_mut().for_each(falsify_record);
            *bytes = codec::encode(&Leaf::Account(update)).into();
        }
        batch.tree = build_tree(&batch.leaves);
        batch.header.outcomes_root = batch.tree.root();
    })
    .then_some("forged outcomes")
}

fn falsify_record(record: &mut Record) {
    match record {
        Record::Tagged { tag_count, .. } => *tag_count += 1,
        Record::Bot { bot, .. } => *bot ^= 1,
        Record::Executed { outcome, .. } => {
            *outcome = Outcome::Rejected(RejectReason::MarketHalted)
        }
        Record::Triggered(triggered) => triggered.order.quantity.0 ^= 1,
        Record::Rebate(rebate) => rebate.amount.0 ^= 1,
        Record::MakerFill { fill, .. } => fill.price.0 += 1,
        Record::OrderRemoved { .. }
        | Record::RemainderCancelled(_)
        | Record::Skipped { .. }
        | Record::SkippedPart { .. }
        | Record::Unrecognized(_) => {}
    }
}

pub fn forge_reads(context: &ReplicaContext, effect: &mut Effect) -> Option<&'static str> {
    match effect {
        Effect::SendToClient(_, NodeMessage::ReadReply { answer, signature, .. }) => {
            (answer.result, answer.sequence) = (Err(QueryError::Unauthorized), answer.sequence + 1);
            *signature = context.sign(&**answer);
            Some("forged reads")
        }
        Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) => {
            batches.clear();
            Some("forged lookups")
        }
        _ => None,
    }
}

pub fn forge_heights(context: &ReplicaContext, effect: &mut Effect) -> Option<&'static str> {
    // A slightly early height passes range checks, and a late time would expire every request.
    let advance_header = |header: &mut Header| {
        header.height += [0, 3, HEIGHT_OFFSET][header.height as usize % 3];
        header.time = header.time + TIME_OFFSET;
    };
    if let Some(PeerMessage::Ordering(OrderingMessage::Heartbeat(heartbeat))) =
        get_peer_message(effect)
    {
        heartbeat.height += HEIGHT_OFFSET;
        heartbeat.log_clock = heartbeat.log_clock + TIME_OFFSET;
        return Some("forged heartbeats");
    }
    if let Effect::SendToClient(_, NodeMessage::ReadReply { answer, signature, .. }) = effect {
        answer.height += HEIGHT_OFFSET;
        *signature = context.sign(&**answer);
        return Some("forged read heights");
    }
    (edit_peer_headers(context, effect, advance_header)
        || edit_batch(context, effect, |batch| advance_header(&mut batch.header)))
    .then_some("forged header heights")
}

pub fn forge_clock(effect: &mut Effect) -> Option<&'static str> {
    let Effect::SendToClient(_, NodeMessage::Welcome { time, .. } | NodeMessage::Pong { time, .. }) =
        effect
    else {
        return None;
    };
    *time = *time + TIME_OFFSET;
    Some("forged clocks")
}

pub fn forge_subkey(operator: OperatorId, effect: &mut Effect) -> Option<&'static str> {
    let Effect::SendToClient(_, NodeMessage::Subkeys { subkeys, .. }) = effect else { return None };
    let index = operator.peers().iter().position(|&peer| peer == select_victim(operator))?;
    subkeys[index] = FALSE_SUBKEY;
    Some("false subkeys")
}

pub fn forge_snapshots(context: &ReplicaContext, effect: &mut Effect) -> Option<&'static str> {
    match get_peer_message(effect)? {
        // The true offers stay, so that the peer also asks this operator for chunks.
        PeerMessage::Checkpoint(CheckpointMessage::Offers(offers)) => {
            let newest = offers.iter().max_by_key(|offer| offer.manifest.height)?.clone();
            let mut forged = newest.clone();
            forged.manifest.height += 1;
            forged.signature = context.sign(&forged.manifest.compute_statement());
            *offers = vec![forged, newest];
            Some("forged checkpoint offers")
        }
        PeerMessage::Checkpoint(CheckpointMessage::Chunk { bytes, .. }) => {
            flip_middle_bit(bytes).map(|()| "forged checkpoint chunks")
        }
        PeerMessage::History(
            HistoryMessage::Batches { records, .. } | HistoryMessage::StreamBatches { records, .. },
        ) => flip_middle_bit(records.last_mut()?).map(|()| "forged history batches"),
        PeerMessage::Ordering(OrderingMessage::Chain { blocks, .. }) => {
            let block = blocks.iter_mut().find(|block| !block.requests.is_empty())?;
            Arc::make_mut(block).requests.swap_remove(0);
            Some("forged chains")
        }
        _ => None,
    }
}

pub fn withhold_receipts(context: &ReplicaContext, effect: &mut Effect) -> Option<&'static str> {
    if let Some(PeerMessage::Execution(ExecutionMessage::Headers(headers))) =
        get_peer_message(effect)
    {
        headers.clear();
        return Some("withheld header signatures");
    }
    if let Effect::SendToClient(_, NodeMessage::LookupReply { batches, .. }) = effect {
        batches.clear();
        return Some("withheld lookups");
    }
    edit_batch(context, effect, |batch| batch.recipients.clear()).then_some("withheld receipts")
}

fn get_peer_message(effect: &mut Effect) -> Option<&mut PeerMessage> {
    match effect {
        Effect::SendToPeer(_, _, message) | Effect::Broadcast(_, message) => Some(message),
        _ => None,
    }
}

fn flip_middle_bit(bytes: &mut Bytes) -> Option<()> {
    let mut copy = bytes.to_vec();
    *copy.get_mut(bytes.len() / 2)? ^= 1;
    *bytes = copy.into();
    Some(())
}

fn build_tree(leaves: &[Bytes]) -> MerkleTree {
    MerkleTree::new(leaves.iter().map(|bytes| hash_leaf(bytes)))
}

fn sign_header(context: &ReplicaContext, header: &Header) -> OperatorSignature {
    OperatorSignature { operator: context.operator, signature: context.sign(header) }
}

/// Returns whether `effect` sends headers to peers.
fn edit_peer_headers(
    context: &ReplicaContext,
    effect: &mut Effect,
    edit_header: impl Fn(&mut Header),
) -> bool {
    let Some(PeerMessage::Execution(ExecutionMessage::Headers(headers))) = get_peer_message(effect)
    else {
        return false;
    };
    for signed in headers {
        edit_header(&mut signed.header);
        signed.signatures = vec![sign_header(context, &signed.header)];
    }
    true
}

/// Only the victim gets attestations, so the other peers wait for them and then verify.
pub fn withhold_attestations(
    context: &ReplicaContext,
    effect: &mut Effect,
) -> Option<&'static str> {
    let Effect::Broadcast(
        group,
        message @ PeerMessage::Execution(ExecutionMessage::Attestations(_)),
    ) = effect
    else {
        return None;
    };
    *effect = Effect::SendToPeer(*group, select_victim(context.operator), message.clone());
    Some("withheld attestations")
}

/// Returns whether `effect` delivers a batch to clients.
fn edit_batch(
    context: &ReplicaContext,
    effect: &mut Effect,
    edit_copy: impl FnOnce(&mut ExecutedBatch),
) -> bool {
    let Effect::NotifyFrontends(_, FrontendNotice::Batch(batch, signature)) = effect else {
        return false;
    };
    let mut copy = ExecutedBatch {
        outcomes: Vec::new(),
        tree: build_tree(&batch.leaves),
        leaves: batch.leaves.clone(),
        recipients: batch.recipients.clone(),
        market_leaves: batch.market_leaves.clone(),
        key_changes: batch.key_changes.clone(),
        account_work: batch.account_work.clone(),
        shard_delays: batch.shard_delays.clone(),
        delayed_senders: batch.delayed_senders.clone(),
        ..**batch
    };
    edit_copy(&mut copy);
    *signature = sign_header(context, &copy.header);
    *batch = Arc::new(copy);
    true
}
