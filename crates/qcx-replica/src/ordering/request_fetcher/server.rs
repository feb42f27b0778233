//! Answers a peer's `FetchRequests`.

use super::{CommittedChain, Environment, OrderingMessage, PeerHealth, RequestStore};
use foldhash::HashSet;
use qcx_protocol::OperatorId;
use qcx_sequencer::{MAX_SEGMENT_ENTRIES, RequestKey};

const MAX_REPLY_BYTES: usize = 8 * 1024 * 1024;

pub(in crate::ordering) fn serve_requests(
    env: &mut Environment,
    health: &mut PeerHealth,
    chain: &CommittedChain,
    store: &RequestStore,
    peer: OperatorId,
    keys: &[RequestKey],
) {
    if !health[peer].has_service_budget(env.now) {
        return;
    }
    let mut requests: Vec<_> =
        keys.iter().filter_map(|key| store.get_request(key)).cloned().collect();
    if requests.len() < keys.len() {
        let keys: HashSet<_> = keys.iter().collect();
        let sequenced = chain.list_latest_requests().take(MAX_SEGMENT_ENTRIES);
        requests.extend(
            sequenced.filter(|&request| keys.contains(&RequestKey::from(request))).cloned(),
        );
    }
    let mut byte_count = 0;
    requests.retain(|request| {
        byte_count += request.as_bytes().len();
        byte_count <= MAX_REPLY_BYTES
    });
    health[peer].charge_service(byte_count.min(MAX_REPLY_BYTES) + size_of_val(keys), env.now);
    env.send_message(peer, OrderingMessage::Requests(requests));
}
