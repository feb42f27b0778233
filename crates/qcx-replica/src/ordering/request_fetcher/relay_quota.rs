//! Limits the requests that one peer alone can make this replica fetch, verify and execute.
//!
//! A peer's log is fetched while its balance is positive, and each fetch is charged the size that the
//! peer declared. Its proposal is always fetched, because a client can exhaust an honest leader's quota
//! too. A proposal declares no sizes, so its bodies are charged on arrival, and may exceed the balance
//! by `BURST_ALLOWANCE` per view. An over-quota peer draws a complaint, so it soon stops leading.
//!
//! A replica's peers charge it in turn for the fetched requests that it logs. So it logs only half a
//! quota of them at once, and the rest once their author's log has committed, which makes them free.
//!
//! Invalid signatures beyond an allowance put a peer in deficit for 100 s, or less under load. Cheating
//! accounts can do that to an honest peer, so the deficit is cancelled once it stalls the horizon.

use qcx_consensus::View;
use qcx_protocol::rate_limit::{RateLimit, TokenBucket};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::RequestSize;

/// The tokens for one unit of `RequestSize`.
const UNIT: u64 = 4;
const TOKENS_PER_ADMITTED_EVENT: u64 = 1;
/// The burst also bounds the deficit from valid requests.
const RELAY_LIMIT: RateLimit = RateLimit { per_second: 20_000 * UNIT, burst: 100_000 * UNIT };
const FORGERY_DEFICIT: u64 = 2_000_000 * UNIT;
const BURST_ALLOWANCE: u64 = 32_768 * UNIT;
const FORWARDING_COST_FACTOR: u64 = 2;

const INVALID_SIGNATURE_LIMIT: RateLimit = RateLimit { per_second: 16, burst: 128 };
/// The invalid signatures that a peer is allowed after its deficit is cancelled.
const RAISED_INVALID_ALLOWANCE: u64 = 2048;

fn compute_cost(size: RequestSize) -> u64 {
    u64::from(size.unit_count()) * UNIT
}

fn create_empty_bucket(deficit: u64, now: Timestamp) -> TokenBucket {
    let mut bucket = TokenBucket::default();
    bucket.consume_tokens(RELAY_LIMIT.burst + deficit, RELAY_LIMIT, now);
    bucket
}

#[derive(Clone, Copy, Default)]
struct PeerQuota {
    fetch_bucket: TokenBucket,
    /// For the peer's requests that this replica logs before the peer's log commits.
    forwarding_bucket: TokenBucket,
    /// The undeclared cost that is still accepted for the proposal of `proposal_view`.
    proposal_allowance: u64,
    proposal_view: View,
    invalid_signature_bucket: TokenBucket,
    /// Spent before `invalid_signature_bucket`.
    extra_invalid_allowance: u64,
}

impl PeerQuota {
    fn charge_cost(&mut self, cost: u64, now: Timestamp) {
        let balance = self.fetch_bucket.get_balance(RELAY_LIMIT, now);
        let max_cost = RELAY_LIMIT.burst.saturating_add_signed(balance);
        self.fetch_bucket.consume_tokens(cost.min(max_cost), RELAY_LIMIT, now);
    }
}

#[derive(Default)]
pub(super) struct RelayQuota {
    peers: [PeerQuota; OPERATOR_COUNT],
    /// The time of the latest scan, so that a deficit ends only when a scan can use the quota.
    now: Timestamp,
}

impl RelayQuota {
    pub fn has_deficit(&self, peer: OperatorId) -> bool {
        !self.peers[peer.index()].fetch_bucket.has_tokens(0, RELAY_LIMIT, self.now)
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.peers[seat.index()] = PeerQuota::default();
    }

    pub fn set_time(&mut self, now: Timestamp) {
        self.now = now;
    }

    /// Under load, the replicas admit different requests. Relays earn no credit, because a
    /// Byzantine replica's requests are relayed between the honest replicas too.
    pub fn credit_admission(&mut self, event_count: usize) {
        let token_count = event_count as u64 * TOKENS_PER_ADMITTED_EVENT;
        for quota in &mut self.peers {
            quota.fetch_bucket.refund_tokens(token_count);
            quota.forwarding_bucket.refund_tokens(token_count);
        }
    }

    pub fn charge_fetch(&mut self, peer: OperatorId, size: RequestSize) {
        self.peers[peer.index()].charge_cost(compute_cost(size), self.now);
    }

    pub fn charge_invalid_signature(&mut self, author: OperatorId) {
        let (quota, now) = (&mut self.peers[author.index()], self.now);
        let bucket = &mut quota.invalid_signature_bucket;
        if quota.extra_invalid_allowance > 0 {
            quota.extra_invalid_allowance -= 1;
        } else if !bucket.try_consume_tokens(1, INVALID_SIGNATURE_LIMIT, now) {
            quota.fetch_bucket = create_empty_bucket(FORGERY_DEFICIT, now);
        }
    }

    pub fn cancel_forgery_deficits(&mut self) {
        for quota in &mut self.peers {
            if quota.fetch_bucket.get_balance(RELAY_LIMIT, self.now) < -(RELAY_LIMIT.burst as i64) {
                quota.fetch_bucket = create_empty_bucket(0, self.now);
                quota.invalid_signature_bucket = TokenBucket::default();
                quota.extra_invalid_allowance =
                    RAISED_INVALID_ALLOWANCE - INVALID_SIGNATURE_LIMIT.burst;
            }
        }
    }

    pub fn refund_fetch(&mut self, peer: OperatorId, size: RequestSize) {
        self.peers[peer.index()].fetch_bucket.refund_tokens(compute_cost(size));
    }

    /// Called before a fetch for the peer's proposal in `view`.
    pub fn allow_proposal_bodies(&mut self, peer: OperatorId, view: View) {
        let quota = &mut self.peers[peer.index()];
        if std::mem::replace(&mut quota.proposal_view, view) != view {
            let balance = quota.fetch_bucket.get_balance(RELAY_LIMIT, self.now);
            quota.proposal_allowance = balance.max(0) as u64 + BURST_ALLOWANCE;
        }
    }

    /// Returns whether `request`, which only `sender` holds, may be logged at once.
    pub fn charge_forwarding(&mut self, sender: OperatorId, request: &SignedRequest) -> bool {
        let bucket = &mut self.peers[sender.index()].forwarding_bucket;
        let is_allowed = bucket.has_tokens(0, RELAY_LIMIT, self.now);
        if is_allowed {
            let cost = FORWARDING_COST_FACTOR * compute_cost(request.into());
            bucket.consume_tokens(cost, RELAY_LIMIT, self.now);
        }
        is_allowed
    }

    /// Charges the cost of `request` beyond the `charged_size` of its fetch. Returns whether
    /// it is within the sender's allowance.
    pub fn charge_body(
        &mut self,
        sender: OperatorId,
        request: &SignedRequest,
        charged_size: RequestSize,
    ) -> bool {
        let quota = &mut self.peers[sender.index()];
        let excess = compute_cost(request.into()).saturating_sub(compute_cost(charged_size));
        let is_allowed = excess <= quota.proposal_allowance;
        if is_allowed {
            quota.proposal_allowance -= excess;
        }
        quota.charge_cost(excess, self.now);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::{Action, Event};
    use qcx_protocol::request::Request;
    use qcx_protocol::*;

    #[test]
    fn cancelled_forgery_deficit_takes_many_more_invalid_signatures_to_renew() {
        let (mut quota, author) = (RelayQuota::default(), OperatorId::ALL[1]);
        for expected_count in [128, 2048] {
            let free_signatures = (0..).take_while(|_| {
                quota.charge_invalid_signature(author);
                !quota.has_deficit(author)
            });
            assert_eq!(free_signatures.count(), expected_count);
            quota.set_time(quota.now + std::time::Duration::from_secs(60));
            assert!(quota.has_deficit(author));
            quota.cancel_forgery_deficits();
        }
    }

    #[test]
    fn over_quota_leader_supplies_one_burst_per_view() {
        let (key, action) = (SecretKey::from_seed(&[1; 32]), Action::CancelAll { pair: PairId(0) });
        let create_event = |number| Event { number: OrderNumber(number), action: action.clone() };
        let request = Request {
            shard: ShardId(0),
            account: AccountId(0),
            key: key.public_key(),
            after: None,
            expires_at: Timestamp::MAX,
            events: (0..256).map(create_event).collect(),
            approvals: Vec::new(),
        };
        let request = SignedRequest::sign(request, &Digest::ZERO, &key).unwrap();
        let (mut quota, leader) = (RelayQuota::default(), OperatorId::ALL[1]);
        quota.peers[leader.index()].fetch_bucket = create_empty_bucket(0, quota.now);
        assert!(!quota.charge_body(leader, &request, RequestSize::MIN));
        assert!(quota.charge_body(leader, &request, (&request).into()));
        for (view, expected_count) in [(1, 128), (1, 0), (5, 128)] {
            quota.allow_proposal_bodies(leader, view);
            let accepted =
                (0..1000).filter(|_| quota.charge_body(leader, &request, RequestSize::MIN));
            assert_eq!(accepted.count(), expected_count, "view {view}");
            assert!(quota.has_deficit(leader));
        }
    }
}
