//! Decides which requests are ordered before their signatures are verified.
//!
//! Only a logged-in key of a registered account qualifies, so an invalid signature is the account's
//! own. The number of its unverified requests is limited by the number of its valid ones, and one
//! invalid signature ends its deferral until the node restarts.

use super::senders::{AccountSlot, Senders};
use crate::ConnectionId;
use crate::verification::Verdicts;
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::{Digest, Timestamp};
use qcx_sequencer::{ArrivalMap, Cursor};
use std::time::Duration;

const INITIAL_LIMIT: u32 = 16;
/// Each invalid signature is verified singly before its block executes, which delays every account.
const IDLE_LIMIT: u32 = 128;
/// The limit grows to this with the account's valid requests and the other accounts' unverified ones.
/// Otherwise a large poll would verify most requests of the busiest accounts, and enlarge the next.
const MAX_LIMIT: u32 = 2048;
/// During a backlog, half of the other accounts' unverified requests raises the limit up to this. A
/// busy account's requests would otherwise saturate the frontend thread; see
/// journal/what-limits-a-cell.md. Invalid signatures then cost time in proportion to that backlog.
const MAX_BACKLOG_LIMIT: u32 = 16_384;
/// All accounts together exceed `MAX_LIMIT` by at most this. Otherwise a few of them would raise each
/// other's limits with their invalid requests.
const MAX_EXCESS_COUNT: u32 = MAX_BACKLOG_LIMIT - MAX_LIMIT;
const VALID_REQUESTS_PER_INCREMENT: u32 = 16;
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// `other_count` is the number of the other accounts' unverified requests.
fn compute_limit(valid_count: u32, other_count: u32) -> u32 {
    let limit = IDLE_LIMIT + other_count / 2 + valid_count / VALID_REQUESTS_PER_INCREMENT;
    let max_limit = (other_count / 2).clamp(MAX_LIMIT, MAX_BACKLOG_LIMIT);
    limit.min(max_limit).min(valid_count.saturating_add(INITIAL_LIMIT))
}

/// Takes a request out of an account's `unverified_count` and of `Deferral::excess_count`.
fn release_request(unverified_count: &mut u32, excess_count: &mut u32) {
    *excess_count -= u32::from(*unverified_count > MAX_LIMIT);
    *unverified_count -= 1;
}

struct UnverifiedRequest {
    connection: ConnectionId,
    account: AccountSlot,
    received_at: Timestamp,
}

#[derive(Default)]
pub struct Deferral {
    /// By `Digest::get_prefix`. A sender that finds a collision hides one invalid signature from this
    /// table, and not from execution.
    unverified: ArrivalMap<u64, UnverifiedRequest>,
    /// The sum of the accounts' unverified requests beyond `MAX_LIMIT`.
    excess_count: u32,
    max_request_count: usize,
    scanned_at: Timestamp,
}

impl Deferral {
    pub fn new(max_request_count: usize) -> Self {
        Self { max_request_count, ..Self::default() }
    }

    pub fn prefetch_digests(&self, digests: impl Iterator<Item = Digest>) {
        self.unverified.prefetch_keys(digests.map(|digest| digest.get_prefix()));
    }

    /// Returns whether a request whose sender is `account` may be ordered without verification.
    pub fn defer_request(
        &mut self,
        connection: ConnectionId,
        digest: Digest,
        received_at: Timestamp,
        account: AccountSlot,
        senders: &mut Senders,
    ) -> bool {
        let history = &mut senders.get_account_mut(account).signatures;
        let other_count = self.unverified.len() as u32 - history.unverified_count;
        let is_deferred = !history.has_failed
            && history.unverified_count < compute_limit(history.valid_count, other_count)
            && (history.unverified_count < MAX_LIMIT || self.excess_count < MAX_EXCESS_COUNT)
            && self.unverified.len() < self.max_request_count;
        if is_deferred {
            let request = self.unverified.get_or_insert_with(digest.get_prefix(), || {
                history.unverified_count += 1;
                self.excess_count += u32::from(history.unverified_count > MAX_LIMIT);
                UnverifiedRequest { connection, account, received_at }
            });
            request.connection = connection;
        }
        is_deferred
    }

    /// Returns the deferred requests that `verdicts` declare invalid.
    pub fn apply_verdicts(
        &mut self,
        verdicts: &Verdicts,
        senders: &mut Senders,
    ) -> Vec<(ConnectionId, Digest)> {
        self.prefetch_digests(verdicts.iter().map(|(digest, _)| digest));
        let cursor = &mut Cursor::default();
        let mut completed = Vec::with_capacity(verdicts.valid.len().min(self.unverified.len()));
        verdicts.iter().for_each(|(digest, is_valid)| {
            if let Some(request) = self.unverified.remove_next(&digest.get_prefix(), cursor) {
                completed.push((request, digest, is_valid));
            }
        });
        senders.prefetch_signatures(completed.iter().map(|(request, ..)| request.account));
        let failures = completed.into_iter().filter_map(|(request, digest, is_valid)| {
            let history = &mut senders.get_account_mut(request.account).signatures;
            release_request(&mut history.unverified_count, &mut self.excess_count);
            history.record_verdict(is_valid);
            (!is_valid).then_some((request.connection, digest))
        });
        failures.collect()
    }

    /// `received_at` must match, so that a sender cannot hide an invalid request by sending a copy.
    pub fn remove_dropped_request(
        &mut self,
        digest: Digest,
        received_at: Timestamp,
        senders: &mut Senders,
    ) {
        if let Some(request) = self.unverified.get(&digest.get_prefix())
            && request.received_at == received_at
        {
            let history = &mut senders.get_account_mut(request.account).signatures;
            release_request(&mut history.unverified_count, &mut self.excess_count);
            self.unverified.remove(&digest.get_prefix());
        }
    }

    /// A request that expires before it is ordered never gets a verdict.
    pub fn remove_expired_requests(&mut self, senders: &mut Senders, now: Timestamp) {
        if now < self.scanned_at + SCAN_INTERVAL {
            return;
        }
        self.scanned_at = now;
        self.unverified.retain(|_, request| {
            let is_expired = request.received_at + MAX_REQUEST_LIFETIME < now;
            if is_expired {
                let history = &mut senders.get_account_mut(request.account).signatures;
                release_request(&mut history.unverified_count, &mut self.excess_count);
            }
            !is_expired
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::AccountId;

    #[test]
    fn limit_follows_the_other_accounts_backlog_and_never_exceeds_the_earned_count() {
        let limits = [0, 4096, 20_000, 40_000].map(|count| compute_limit(u32::MAX, count));
        assert_eq!(limits, [2048, 2048, 10_000, 16_384]);
        assert_eq!(compute_limit(100, 20_000), 116);
    }

    /// Each account has earned the highest limit, and they send in turns until none is deferred.
    fn count_deferred_requests(account_count: u64) -> usize {
        let (mut deferral, mut senders) = (Deferral::new(1 << 18), Senders::default());
        let connection = ConnectionId { frontend_index: 0, serial: 0 };
        for index in 0..account_count * u64::from(MAX_BACKLOG_LIMIT) {
            let slot = senders.find_or_insert_account(AccountId(index % account_count));
            senders.get_account_mut(slot).signatures.valid_count = u32::MAX;
            let mut digest = Digest::ZERO;
            digest.0[..8].copy_from_slice(&index.to_le_bytes());
            deferral.defer_request(connection, digest, Timestamp::ZERO, slot, &mut senders);
        }
        let request_count = deferral.unverified.len();
        deferral.remove_expired_requests(&mut senders, Timestamp::ZERO + 2 * MAX_REQUEST_LIFETIME);
        assert_eq!(deferral.excess_count, 0);
        request_count
    }

    #[test]
    fn accounts_share_one_raise_of_their_limits() {
        assert_eq!([1, 4].map(count_deferred_requests), [2048, 3 * 2048 + 16_384]);
    }

    /// Every node verifies each invalid signature singly, and about 50,000 take 2 s.
    #[test]
    #[should_panic(expected = "too many requests can have an invalid signature")]
    fn many_accounts_can_get_seconds_of_invalid_signatures_ordered() {
        let request_count = count_deferred_requests(32);
        assert!(request_count < 50_000, "too many requests can have an invalid signature");
    }
}
