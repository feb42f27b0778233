//! Sends a distant peer the requests that it may lack, ahead of the segment or proposal that names them.
//!
//! Any client or operator can give each replica different requests. Fetching those would add a round
//! trip to every log and to every view; see journal/attached-requests.md.

use super::OrderingMessage;
use super::consensus::Dependencies;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use super::validation::MAX_FETCH_KEYS;
use foldhash::HashSet;
use qcx_consensus::Block;
use qcx_protocol::OperatorId;
use qcx_sequencer::RequestKey;
use std::time::Duration;

/// For one segment or proposal.
pub(super) const MAX_ATTACHED_BYTES: usize = 2 << 20;
/// On a faster network, the fetches leave most of the 2 s bound unused.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(50);
/// Proposals have attachments for this long after the leader or the voter has lacked a request.
const ATTACHMENT_PERIOD: Duration = Duration::from_secs(10);

pub(super) fn is_network_slow(env: &Environment, health: &PeerHealth) -> bool {
    health.get_round_trip(env).max(health.get_sustained_round_trip()) >= MIN_ROUND_TRIP
}

/// On a faster network, attachments only hide lost packets, so they stop with the hedging.
fn should_attach(env: &Environment, health: &PeerHealth) -> bool {
    env.hedging_nonce.is_some() || is_network_slow(env, health)
}

/// Sends `peer` the requests of `keys` that neither its log nor a committed one shows.
fn attach_requests<'a>(
    Dependencies { env, health, store, logs, sequencer }: &mut Dependencies,
    peer: OperatorId,
    keys: impl Iterator<Item = &'a RequestKey>,
) {
    if !health[peer].is_responsive(env.now) {
        return;
    }
    let keys = Vec::from_iter(keys.filter(|key| !sequencer.is_pending(key)).copied());
    let mut unlogged_keys = HashSet::from_iter(keys.iter().copied());
    logs.get_peer_log(peer).remove_logged_keys(&mut unlogged_keys);
    let mut byte_count = 0;
    let requests: Vec<_> = (keys.iter().filter(|key| unlogged_keys.remove(key)))
        .filter_map(|key| store.get_request(key))
        .take(MAX_FETCH_KEYS)
        .take_while(|request| {
            byte_count += request.as_bytes().len();
            byte_count <= MAX_ATTACHED_BYTES
        })
        .cloned()
        .collect();
    if !requests.is_empty() {
        env.send_message(peer, OrderingMessage::Requests(requests));
    }
}

pub(super) fn attach_proposed_requests(dependencies: &mut Dependencies, block: &Block) {
    let Dependencies { env, health, store, .. } = dependencies;
    if !should_attach(env, health) {
        return;
    }
    let start = env.now - ATTACHMENT_PERIOD;
    let has_relayed = store.fetched_at() > start;
    for voter in env.operator.peers() {
        if has_relayed || dependencies.health[voter].was_served_since(start) {
            let entries = block.segments().flat_map(|segment| segment.entries());
            attach_requests(dependencies, voter, entries.map(|entry| &entry.key));
        }
    }
}

/// `relayed` holds the requests that this replica has just logged, each with the log that it came from.
pub(super) fn attach_relayed_requests(
    dependencies: &mut Dependencies,
    relayed: &[(RequestKey, OperatorId)],
) {
    if should_attach(dependencies.env, dependencies.health) {
        for peer in dependencies.env.operator.peers() {
            let others = relayed.iter().filter(|(_, author)| *author != peer);
            attach_requests(dependencies, peer, others.map(|(key, _)| key));
        }
    }
}
