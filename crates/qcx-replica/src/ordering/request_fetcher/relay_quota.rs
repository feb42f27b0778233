//! Limits the requests that one peer alone can make this replica fetch, verify and execute.
//!
//! A peer's log is fetched while its balance is positive, and each fetch is charged the size that the
//! peer declared. Its proposal may exceed the balance by `BURST_ALLOWANCE`, because a client can exhaust
//! an honest leader's quota too. Sizes that no broadcast segment has declared are charged on arrival.
//! An over-quota peer draws a complaint, so it soon stops leading.
//!
//! A replica's peers charge it in turn for the fetched requests that it logs. So it logs only half a
//! quota of them at once, and the rest once their author's log has committed, which makes them free.
//!
//! Invalid signatures beyond an allowance put a peer in deficit for 100 s, or less under load. Cheating
//! accounts can do that to an honest peer. So its log is paused only for 2 s and then fetched in small
//! bursts, and the deficit is cancelled once it stalls the horizon. During a pause, the requests that
//! the peer forwards by itself are accepted, until `MAX_UNPROVEN_COUNT` of them are not known to be valid.

use qcx_consensus::View;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest};
use qcx_sequencer::RequestSize;
use std::time::Duration;

/// In the units of `RequestSize`, like the other constants.
const UNITS_PER_SECOND: f64 = 20_000.0;
const UNITS_PER_ADMITTED_EVENT: f64 = 0.25;
const FORGERY_DEFICIT: f64 = 2_000_000.0;
/// Bounds both the balance and the deficit from valid requests.
const MAX_BALANCE: f64 = 100_000.0;
/// Replaces `MAX_BALANCE` during a forgery deficit. It bounds the forgeries that precede a pause.
pub(super) const MAX_FORGER_BALANCE: f64 = 256.0;
const FORGERY_PAUSE: Duration = Duration::from_secs(2);
const MAX_UNPROVEN_COUNT: u32 = 256;
const BURST_ALLOWANCE: f64 = 32_768.0;
const FORWARDED_SHARE: f64 = 0.5;

/// In signatures. Time refills the allowance up to the first value, a cancelled deficit to the second.
const INVALID_ALLOWANCE: f64 = 128.0;
const RAISED_INVALID_ALLOWANCE: f64 = 2048.0;
const INVALID_SIGNATURES_PER_SECOND: f64 = 16.0;

#[derive(Clone, Copy, Default)]
struct PeerQuota {
    balance: f64,
    /// The units of the peer's requests that this replica may log before the peer's log commits.
    forwarding_balance: f64,
    /// The undeclared units that are still accepted for the proposal of `proposal_view`.
    proposal_allowance: f64,
    proposal_view: View,
    invalid_allowance: f64,
    /// The units that must be credited before the peer is trusted again.
    forgery_deficit: f64,
    /// The remaining time for which the peer's log is not fetched.
    forgery_pause: Duration,
    /// The requests that were accepted during this pause, minus the valid signatures.
    unproven_count: u32,
}

impl PeerQuota {
    fn credit_units(&mut self, unit_count: f64) {
        self.forgery_deficit = (self.forgery_deficit - unit_count).max(0.0);
        self.add_units(unit_count);
        self.forwarding_balance = (self.forwarding_balance + unit_count * FORWARDED_SHARE)
            .min(MAX_BALANCE * FORWARDED_SHARE);
    }

    fn add_units(&mut self, unit_count: f64) {
        let max_balance = if self.forgery_deficit > 0.0 { MAX_FORGER_BALANCE } else { MAX_BALANCE };
        self.balance = (self.balance + unit_count).clamp(-MAX_BALANCE, max_balance);
    }
}

#[derive(Default)]
pub(super) struct RelayQuota {
    peers: [PeerQuota; OPERATOR_COUNT],
}

impl RelayQuota {
    pub fn has_deficit(&self, peer: OperatorId) -> bool {
        self.is_log_paused(peer) || self.peers[peer.index()].forgery_deficit > 0.0
    }

    pub fn is_log_paused(&self, peer: OperatorId) -> bool {
        let quota = &self.peers[peer.index()];
        quota.balance < 0.0 || !quota.forgery_pause.is_zero()
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.peers[seat.index()] = PeerQuota::default();
    }

    pub fn credit_time(&mut self, elapsed: Duration) {
        let seconds = elapsed.as_secs_f64();
        for quota in &mut self.peers {
            quota.credit_units(seconds * UNITS_PER_SECOND);
            quota.forgery_pause = quota.forgery_pause.saturating_sub(elapsed);
            quota.unproven_count *= u32::from(!quota.forgery_pause.is_zero());
            let refilled = quota.invalid_allowance + seconds * INVALID_SIGNATURES_PER_SECOND;
            quota.invalid_allowance = refilled.min(INVALID_ALLOWANCE).max(quota.invalid_allowance);
        }
    }

    /// Under load, the replicas admit different requests. Relays earn no credit, because a
    /// Byzantine replica's requests are relayed between the honest replicas too.
    pub fn credit_admission(&mut self, event_count: usize) {
        let unit_count = event_count as f64 * UNITS_PER_ADMITTED_EVENT;
        self.peers.iter_mut().for_each(|quota| quota.credit_units(unit_count));
    }

    pub fn charge_fetch(&mut self, peer: OperatorId, size: RequestSize) {
        self.peers[peer.index()].add_units(-f64::from(size.unit_count()));
    }

    /// Returns whether to accept `request`, which `sender` has forwarded without a fetch.
    pub fn charge_unrequested(&mut self, sender: OperatorId, request: &SignedRequest) -> bool {
        let quota = &mut self.peers[sender.index()];
        let is_allowed = !quota.forgery_pause.is_zero()
            && quota.balance >= 0.0
            && quota.unproven_count < MAX_UNPROVEN_COUNT;
        if is_allowed {
            quota.unproven_count += 1;
            self.charge_fetch(sender, request.into());
        }
        is_allowed
    }

    pub fn credit_valid_signature(&mut self, author: OperatorId) {
        let count = &mut self.peers[author.index()].unproven_count;
        *count = count.saturating_sub(1);
    }

    pub fn charge_invalid_signature(&mut self, author: OperatorId) {
        let quota = &mut self.peers[author.index()];
        if quota.invalid_allowance >= 1.0 {
            quota.invalid_allowance -= 1.0;
        } else {
            (quota.forgery_deficit, quota.forgery_pause) = (FORGERY_DEFICIT, FORGERY_PAUSE);
        }
    }

    pub fn cancel_forgery_deficits(&mut self) {
        for quota in self.peers.iter_mut().filter(|quota| quota.forgery_deficit > 0.0) {
            (quota.forgery_deficit, quota.forgery_pause) = (0.0, Duration::ZERO);
            (quota.balance, quota.invalid_allowance) = (0.0, RAISED_INVALID_ALLOWANCE);
        }
    }

    pub fn refund_fetch(&mut self, peer: OperatorId, size: RequestSize) {
        self.peers[peer.index()].add_units(size.unit_count().into());
    }

    /// Called before a fetch for the peer's proposal in `view`.
    pub fn allow_proposal_bodies(&mut self, peer: OperatorId, view: View) {
        let quota = &mut self.peers[peer.index()];
        if std::mem::replace(&mut quota.proposal_view, view) != view {
            quota.proposal_allowance = quota.balance.max(0.0) + BURST_ALLOWANCE;
        }
    }

    pub fn is_within_allowance(&self, leader: OperatorId, unit_count: f64) -> bool {
        unit_count <= self.peers[leader.index()].proposal_allowance
    }

    /// Returns whether `request`, which only `sender` holds, may be logged at once.
    pub fn charge_forwarding(&mut self, sender: OperatorId, request: &SignedRequest) -> bool {
        let balance = &mut self.peers[sender.index()].forwarding_balance;
        let is_allowed = *balance >= 0.0;
        if is_allowed {
            *balance -= f64::from(RequestSize::from(request).unit_count());
        }
        is_allowed
    }

    /// Charges the units of `request` beyond the `charged_size` of its fetch. Returns whether
    /// they are within the sender's allowance.
    pub fn charge_body(
        &mut self,
        sender: OperatorId,
        request: &SignedRequest,
        charged_size: RequestSize,
    ) -> bool {
        let (quota, size) = (&mut self.peers[sender.index()], RequestSize::from(request));
        let excess = f64::from(size.unit_count().saturating_sub(charged_size.unit_count()));
        let is_allowed = excess <= quota.proposal_allowance;
        if is_allowed {
            quota.proposal_allowance -= excess;
        }
        quota.add_units(-excess);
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
        quota.credit_time(Duration::from_secs(60));
        for expected_count in [128, 2048] {
            let free_signatures = (0..).take_while(|_| {
                quota.charge_invalid_signature(author);
                !quota.has_deficit(author)
            });
            assert_eq!(free_signatures.count(), expected_count);
            quota.credit_time(Duration::from_secs(60));
            assert!(quota.has_deficit(author));
            quota.cancel_forgery_deficits();
        }
    }

    #[test]
    fn paused_peer_forwards_only_256_requests_beyond_its_valid_ones() {
        let (mut quota, author) = (RelayQuota::default(), OperatorId::ALL[1]);
        let request = crate::ordering::fixture::create_request(1, FORGERY_PAUSE);
        let count_accepted = |quota: &mut RelayQuota| {
            let accepted = (0..1000).filter(|_| {
                quota.credit_time(Duration::from_micros(100));
                quota.charge_unrequested(author, &request)
            });
            accepted.count()
        };
        assert_eq!(count_accepted(&mut RelayQuota::default()), 0);
        quota.charge_invalid_signature(author);
        assert_eq!(count_accepted(&mut quota), 256);
        (0..10).for_each(|_| quota.credit_valid_signature(author));
        assert_eq!(count_accepted(&mut quota), 10);
    }

    #[test]
    fn log_with_forgeries_is_fetched_in_small_bursts_after_a_pause() {
        let (mut quota, author) = (RelayQuota::default(), OperatorId::ALL[1]);
        quota.charge_invalid_signature(author);
        for expected_count in [0, 257, 257] {
            quota.credit_time(FORGERY_PAUSE / 2);
            let mut fetch_count = 0;
            while !quota.is_log_paused(author) {
                quota.charge_fetch(author, RequestSize::MIN);
                fetch_count += 1;
            }
            assert_eq!(fetch_count, expected_count);
        }
    }

    /// Each account can make an honest operator log 128 invalid signatures. Its peers get the same
    /// bytes as from a faulty operator, so it draws their complaints, but only until the deficit ends.
    #[test]
    fn honest_peer_that_two_accounts_flood_is_in_deficit_for_100_seconds() {
        let (mut quota, author) = (RelayQuota::default(), OperatorId::ALL[1]);
        quota.credit_time(Duration::from_secs(60));
        for expected_deficit in [false, true] {
            (0..128).for_each(|_| quota.charge_invalid_signature(author));
            assert_eq!(quota.has_deficit(author), expected_deficit);
        }
        assert!(author.peers().into_iter().all(|other| !quota.has_deficit(other)));
        quota.credit_time(Duration::from_secs(99));
        assert!(quota.has_deficit(author) && !quota.is_log_paused(author));
        quota.credit_time(Duration::from_secs(1));
        assert!(!quota.has_deficit(author));
    }

    #[test]
    fn over_quota_leader_supplies_one_burst_per_view() {
        let (key, action) = (SecretKey::from_seed(&[1; 32]), Action::CancelAll { pair: PairId(0) });
        let create_event = |number| Event::new(OrderNumber(number), action.clone());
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
