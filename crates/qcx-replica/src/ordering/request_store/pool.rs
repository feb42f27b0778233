//! The unsequenced requests that this replica holds.

use super::account_limit::AccountLimit;
use super::multiset::Multiset;
use crate::ordering::SenderKind;
use qcx_protocol::{SignedRequest, Timestamp};
use qcx_sequencer::{ArrivalMap, Cursor, RequestKey};
use std::cell::Cell;
use std::ops::Range;

/// One block can sequence the union of three honest pools, and must fit in `MAX_PEER_FRAME_BYTES`.
const MAX_POOL_BYTES: usize = crate::stage::MAX_PEER_FRAME_BYTES / 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PoolState {
    Logged,
    /// Fetched, and not yet verified.
    Quarantined,
    /// Fetched, with an invalid signature. It does not count as load.
    Invalid,
    /// Fetched, and waiting for its author's log to commit. A Byzantine replica's log may never
    /// commit, so it does not count as load.
    Uncommitted,
}

impl PoolState {
    fn is_load(self) -> bool {
        matches!(self, Self::Logged | Self::Quarantined)
    }
}

#[derive(Debug)]
pub(super) struct PooledRequest {
    pub request: SignedRequest,
    /// The write-ahead log record that holds, or will hold, the request.
    pub wal_sequence: u64,
    state: PoolState,
    /// Whether a frontend of this node has admitted it.
    is_admitted: bool,
    /// The sender towards whose limit it counts.
    charged_sender: Option<SenderKind>,
}

#[derive(Debug, Default)]
struct PoolLoad {
    request_count: usize,
    event_count: u64,
    byte_count: usize,
}

impl PoolLoad {
    fn add_request(&mut self, request: &SignedRequest, state: PoolState) {
        if state.is_load() {
            self.request_count += 1;
            self.event_count += request.event_count() as u64;
            self.byte_count += request.as_bytes().len();
        }
    }

    fn subtract_request(&mut self, PooledRequest { request, state, .. }: &PooledRequest) {
        if state.is_load() {
            self.request_count -= 1;
            self.event_count -= request.event_count() as u64;
            self.byte_count -= request.as_bytes().len();
        }
    }
}

/// Sums over the pooled requests, so that no timer or poll scans them.
#[derive(Debug, Default)]
struct PoolTotals {
    load: PoolLoad,
    admitted_event_count: u64,
    expiries: Multiset,
    wal_sequences: Multiset,
    account_limit: AccountLimit,
}

impl PoolTotals {
    fn add_request(&mut self, PooledRequest { request, wal_sequence, state, .. }: &PooledRequest) {
        self.load.add_request(request, *state);
        self.expiries.insert_value(request.expires_at.0);
        self.wal_sequences.insert_value(*wal_sequence);
    }

    fn subtract_request(&mut self, pooled: &PooledRequest) {
        self.load.subtract_request(pooled);
        if pooled.is_admitted {
            self.admitted_event_count -= pooled.request.event_count() as u64;
        }
        self.expiries.remove_value(pooled.request.expires_at.0);
        self.wal_sequences.remove_value(pooled.wal_sequence);
        if let Some(sender) = pooled.charged_sender {
            self.account_limit.refund_request(&pooled.request, sender);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct RequestPool {
    requests: ArrivalMap<RequestKey, PooledRequest>,
    /// Follows `get`, whose callers walk through the peers' logs.
    cursor: Cell<Cursor>,
    totals: PoolTotals,
}

impl RequestPool {
    pub fn request_count(&self) -> usize {
        self.totals.load.request_count
    }

    pub fn event_count(&self) -> u64 {
        self.totals.load.event_count
    }

    pub fn admitted_event_count(&self) -> u64 {
        self.totals.admitted_event_count
    }

    /// Whether admission and the fetches for peers' logs must pause.
    pub fn is_full(&self) -> bool {
        self.totals.load.byte_count >= MAX_POOL_BYTES
    }

    /// The pool is full at 1.
    pub fn get_used_share(&self) -> f64 {
        self.totals.load.byte_count as f64 / MAX_POOL_BYTES as f64
    }

    pub fn exceeds_account_limit(&self, request: &SignedRequest, sender: SenderKind) -> bool {
        AccountLimit::is_chargeable(request)
            && self.totals.account_limit.is_reached(request, sender)
            && self.get(&request.into()).is_none()
    }

    pub fn charge_account(&mut self, key: &RequestKey, sender: SenderKind) {
        if let Some(pooled) = self.requests.get_mut(key)
            && AccountLimit::is_chargeable(&pooled.request)
            && pooled.charged_sender.is_none()
        {
            pooled.charged_sender = Some(sender);
            self.totals.account_limit.charge_request(&pooled.request, sender);
        }
    }

    pub fn get(&self, key: &RequestKey) -> Option<&SignedRequest> {
        let mut cursor = self.cursor.get();
        let pooled = self.requests.get_next(key, &mut cursor);
        self.cursor.set(cursor);
        pooled.map(|pooled| &pooled.request)
    }

    pub fn has_expiry_in(&self, Range { start, end }: Range<Timestamp>) -> bool {
        self.totals.expiries.has_value_in(start.0..end.0)
    }

    pub fn has_state(&self, key: &RequestKey, state: PoolState) -> bool {
        self.requests.get(key).is_some_and(|pooled| pooled.state == state)
    }

    /// Returns the previous state if the request was present. Only `Logged` replaces that state.
    pub fn insert(
        &mut self,
        request: &SignedRequest,
        state: PoolState,
        is_admitted: bool,
        wal_sequence: u64,
    ) -> Option<PoolState> {
        let mut is_new = false;
        let pooled = self.requests.get_or_insert_with(request.into(), || {
            is_new = true;
            let request = request.clone();
            PooledRequest { request, wal_sequence, state, is_admitted: false, charged_sender: None }
        });
        if is_admitted && !std::mem::replace(&mut pooled.is_admitted, true) {
            self.totals.admitted_event_count += request.event_count() as u64;
        }
        if is_new {
            self.totals.add_request(pooled);
            return None;
        }
        let previous_state = pooled.state;
        if state == PoolState::Logged && previous_state != state {
            self.totals.load.subtract_request(pooled);
            self.totals.load.add_request(request, state);
            pooled.state = state;
        }
        Some(previous_state)
    }

    /// Has no effect on a request that was logged meanwhile.
    pub fn set_state(&mut self, key: &RequestKey, state: PoolState) {
        if let Some(pooled) = self.requests.get_mut(key)
            && pooled.state != PoolState::Logged
        {
            self.totals.load.subtract_request(pooled);
            self.totals.load.add_request(&pooled.request, state);
            pooled.state = state;
        }
    }

    /// Moves the logged requests that expire by `max_expiry` back to
    /// `Quarantined`. Returns them in order of arrival.
    pub fn quarantine_logged_requests(&mut self, max_expiry: Timestamp) -> Vec<SignedRequest> {
        let keys = self.list_logged_keys().into_iter().filter(|key| key.expires_at <= max_expiry);
        let requests = keys.filter_map(|key| {
            let pooled = self.requests.get_mut(&key)?;
            pooled.state = PoolState::Quarantined;
            Some(pooled.request.clone())
        });
        requests.collect()
    }

    pub fn prefetch_keys(&self, keys: impl Iterator<Item = RequestKey>) {
        self.requests.prefetch_keys(keys);
    }

    /// Makes the pool hold this copy of a pooled request.
    pub fn replace_request(&mut self, request: &SignedRequest) {
        if let Some(pooled) = self.requests.get_mut(&request.into()) {
            pooled.request = request.clone();
        }
    }

    pub fn remove_requests(&mut self, keys: &[RequestKey]) -> Vec<Option<PooledRequest>> {
        let cursor = &mut Cursor::default();
        let removed = Vec::from_iter(keys.iter().map(|key| self.requests.remove_next(key, cursor)));
        // A loop of its own overlaps the cache misses of the requests.
        removed.iter().flatten().for_each(|pooled| self.totals.subtract_request(pooled));
        removed
    }

    /// Assigns `new_sequence` to the requests in WAL records before `min_sequence`, and returns them.
    pub fn move_requests(&mut self, min_sequence: u64, new_sequence: u64) -> Vec<SignedRequest> {
        let mut moved = Vec::new();
        self.requests.retain(|_, pooled| {
            if pooled.wal_sequence < min_sequence {
                self.totals.wal_sequences.remove_value(pooled.wal_sequence);
                self.totals.wal_sequences.insert_value(new_sequence);
                pooled.wal_sequence = new_sequence;
                moved.push(pooled.request.clone());
            }
            true
        });
        moved
    }

    pub fn remove_matching(&mut self, is_match: impl Fn(&RequestKey) -> bool) {
        self.requests.retain(|key, pooled| {
            let is_removed = is_match(key);
            if is_removed {
                self.totals.subtract_request(pooled);
            }
            !is_removed
        });
    }

    /// In order of arrival.
    pub fn list_logged_keys(&self) -> Vec<RequestKey> {
        let logged = self.requests.iter().filter(|(_, pooled)| pooled.state == PoolState::Logged);
        logged.map(|(key, _)| *key).collect()
    }

    /// In order of arrival.
    pub fn iter_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.requests.iter().map(|(_, pooled)| &pooled.request)
    }

    pub fn min_wal_sequence(&self) -> Option<u64> {
        self.totals.wal_sequences.find_min()
    }
}
