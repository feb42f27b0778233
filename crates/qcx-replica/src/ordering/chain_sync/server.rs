//! Answers a peer's `FetchChain` from memory, or passes it to the history stage.

use super::{
    CommittedChain, Consensus, Environment, HeldRequests, MAX_REPLY_BYTES, MIN_BLOCK_BYTES,
    PeerHealth,
};
use crate::ReplicaInput;
use crate::history::HistoryInput;
use crate::ordering::{CertifiedBlock, OrderingMessage};
use qcx_protocol::{Height, OperatorId};
use std::sync::Arc;

fn estimate_size(certified: &CertifiedBlock) -> usize {
    let entry_bytes = certified.block.segments().map(|segment| segment.count_record_bytes() + 32);
    let request_bytes = certified.requests.iter().map(|request| request.as_bytes().len());
    MIN_BLOCK_BYTES + entry_bytes.chain(request_bytes).sum::<usize>()
}

/// The certified blocks above the delivered height, up to the first gap. After a restart of all
/// replicas, each may hold only a part of the chain and its requests.
fn list_undelivered_blocks(
    chain: &CommittedChain,
    consensus: &Consensus,
) -> impl Iterator<Item = Arc<CertifiedBlock>> {
    let tree = consensus.tree();
    let path = tree.list_connected_certificates().last().and_then(|qc| tree.find_path(qc.block()));
    let blocks = path.into_iter().flatten().map_while(|id| {
        let block = tree.get_block(id)?.block.clone();
        let certificate = tree.get_certificate(id)?.clone();
        Some(CertifiedBlock { block, certificate, requests: Vec::new() })
    });
    chain.copy_incomplete_block().into_iter().chain(blocks).map(Arc::new)
}

pub(in crate::ordering) fn serve_chain(
    env: &mut Environment,
    health: &mut PeerHealth,
    chain: &CommittedChain,
    consensus: &Consensus,
    (requester, held_requests): (OperatorId, HeldRequests),
    first_height: Height,
    omits_requests: bool,
) {
    if !health[requester].has_service_budget(env.now) {
        return;
    }
    let (known_height, mut byte_count) = (first_height.saturating_sub(1), 0);
    if let Some(committed) = chain.list_blocks_above(known_height) {
        let skipped_count = known_height.saturating_sub(chain.height()) as usize;
        let undelivered = list_undelivered_blocks(chain, consensus).skip(skipped_count);
        let within_limit = committed.cloned().chain(undelivered).take_while(|certified| {
            let has_room = byte_count < MAX_REPLY_BYTES;
            byte_count += estimate_size(certified);
            has_room
        });
        let reply = OrderingMessage::create_chain_reply(
            first_height,
            within_limit.collect(),
            omits_requests,
            &held_requests,
        );
        env.send_message(requester, reply);
    } else {
        let input =
            HistoryInput::ReadChain { requester, first_height, omits_requests, held_requests };
        env.deliver_input(ReplicaInput::History(input));
    }
    health[requester].charge_service(byte_count, env.now);
}
