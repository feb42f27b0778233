//! Decides which requests are ordered before their signatures are verified.
//!
//! Only a logged-in key of a registered account qualifies, so an invalid signature is the account's
//! own. The number of its unverified requests is limited by the number of its valid ones, and one
//! invalid signature ends its deferral until the node restarts.

use crate::ConnectionId;
use crate::verification::Verdicts;
use foldhash::HashMap;
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::{AccountId, Digest, SignedRequest, Timestamp};
use std::time::Duration;

const INITIAL_LIMIT: u32 = 16;
/// Each invalid signature is verified singly before its block executes, which delays every account.
const IDLE_LIMIT: u32 = 128;
/// The limit grows to this with the other accounts' unverified requests. Otherwise a large poll
/// would verify most requests of the busiest accounts, which makes the next poll larger.
const MAX_LIMIT: u32 = 1024;
const VALID_REQUESTS_PER_INCREMENT: u32 = 4;
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
struct AccountRecord {
    valid_count: u32,
    unverified_count: u32,
    has_failed: bool,
}

#[derive(Default)]
pub struct Deferral {
    accounts: HashMap<AccountId, AccountRecord>,
    /// With the time at which each is forgotten.
    unverified: HashMap<Digest, (ConnectionId, AccountId, Timestamp)>,
    scanned_at: Timestamp,
}

impl AccountRecord {
    fn record_verdict(&mut self, is_valid: bool) {
        self.valid_count = self.valid_count.saturating_add(is_valid.into());
        self.has_failed |= !is_valid;
    }
}

impl Deferral {
    /// Returns whether `request`, whose sender is its account, may be ordered without verification.
    pub fn defer_request(
        &mut self,
        connection: ConnectionId,
        request: &SignedRequest,
        max_request_count: usize,
        now: Timestamp,
    ) -> bool {
        let Some(record) = self.accounts.get_mut(&request.account) else { return false };
        let other_count = self.unverified.len() as u32 - record.unverified_count;
        let earned_limit = INITIAL_LIMIT + record.valid_count / VALID_REQUESTS_PER_INCREMENT;
        let limit = MAX_LIMIT.min(IDLE_LIMIT + other_count / 2).min(earned_limit);
        let is_deferred = !record.has_failed
            && record.unverified_count < limit
            && self.unverified.len() < max_request_count;
        let entry = (connection, request.account, now + MAX_REQUEST_LIFETIME);
        if is_deferred && self.unverified.insert(request.digest(), entry).is_none() {
            record.unverified_count += 1;
        }
        is_deferred
    }

    /// Counts a request of `account` that was verified at intake.
    pub fn record_verdict(&mut self, account: AccountId, is_valid: bool) {
        self.accounts.entry(account).or_default().record_verdict(is_valid);
    }

    /// Returns the deferred requests that `verdicts` declare invalid.
    pub fn apply_verdicts(&mut self, verdicts: &Verdicts) -> Vec<(ConnectionId, Digest)> {
        let failures = verdicts.iter().filter_map(|(digest, is_valid)| {
            let (connection, account, _) = self.unverified.remove(&digest)?;
            let record = self.accounts.entry(account).or_default();
            record.unverified_count -= 1;
            record.record_verdict(is_valid);
            (!is_valid).then_some((connection, digest))
        });
        failures.collect()
    }

    /// Ordering drops a copy of an executed request, which then never gets a verdict.
    pub fn remove_expired_requests(&mut self, now: Timestamp) {
        if now < self.scanned_at + SCAN_INTERVAL {
            return;
        }
        self.scanned_at = now;
        for (_, (_, account, _)) in self.unverified.extract_if(|_, (.., deadline)| *deadline < now)
        {
            self.accounts.entry(account).or_default().unverified_count -= 1;
        }
    }
}
