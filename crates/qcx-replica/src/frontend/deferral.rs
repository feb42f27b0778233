//! Decides which requests are ordered before their signatures are verified.
//!
//! Only a logged-in key of a registered account qualifies, so an invalid signature is the account's
//! own. The number of its unverified requests is limited by the number of its valid ones, and one
//! invalid signature ends its deferral until the node restarts.

use crate::ConnectionId;
use foldhash::HashMap;
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::{AccountId, SignedRequest, Timestamp};
use std::time::Duration;

const INITIAL_LIMIT: u32 = 16;
/// Each invalid signature is verified singly before its block executes, which delays every account.
const IDLE_LIMIT: u32 = 128;
/// The limit grows to this with the other accounts' unverified requests. Otherwise a large poll
/// would verify most requests of the busiest accounts, which makes the next poll larger.
const MAX_LIMIT: u32 = 1024;
const VALID_REQUESTS_PER_INCREMENT: u32 = 4;
const SCAN_INTERVAL: Duration = Duration::from_millis(4);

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
    unverified: Vec<(ConnectionId, SignedRequest, Timestamp)>,
    scanned_at: Timestamp,
}

impl AccountRecord {
    fn record_verdict(&mut self, verdict: Option<bool>) {
        self.valid_count = self.valid_count.saturating_add((verdict == Some(true)).into());
        self.has_failed |= verdict == Some(false);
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
        if is_deferred {
            record.unverified_count += 1;
            self.unverified.push((connection, request.clone(), now + MAX_REQUEST_LIFETIME));
        }
        is_deferred
    }

    /// Counts a request of `account` that was verified at intake.
    pub fn record_verdict(&mut self, account: AccountId, is_valid: bool) {
        self.accounts.entry(account).or_default().record_verdict(Some(is_valid));
    }

    /// Returns the deferred requests that have since been found invalid.
    pub fn collect_failures(&mut self, now: Timestamp) -> Vec<(ConnectionId, SignedRequest)> {
        if now < self.scanned_at + SCAN_INTERVAL {
            return Vec::new();
        }
        self.scanned_at = now;
        // Ordering drops a repeated copy, which then never gets a verdict.
        let finished = self.unverified.extract_if(.., |(_, request, deadline)| {
            request.verdict().is_some() || *deadline < now
        });
        let failures = finished.filter_map(|(connection, request, _)| {
            let record = self.accounts.entry(request.account).or_default();
            record.unverified_count -= 1;
            record.record_verdict(request.verdict());
            (request.verdict() == Some(false)).then_some((connection, request))
        });
        failures.collect()
    }
}
