//! The requests that are not sequenced yet, and the decision when each enters the arrival log.
//!
//! A fetched request is pooled at once, so no vote waits for its verification. It is logged only if
//! its signature is valid, so a forger cannot make an honest log repeat a forgery; see
//! journal/relayed-forgeries.md.

mod account_limit;
mod expiry_limit;
mod multiset;
mod pool;
mod quarantine;
#[cfg(test)]
mod tests;
mod verification_queue;

use super::SenderKind;
use super::committed_chain::CommittedChain;
use super::environment::Environment;
use super::peer_health::PeerHealth;
use crate::verification::RelayedRequest;
use expiry_limit::ExpiryLimit;
use foldhash::HashSet;
use pool::{PoolState, RequestPool};
use qcx_consensus::Block;
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp, compact_requests};
use qcx_sequencer::{LoggedRequest, RequestKey, RequestSize, Sequencer};
use quarantine::Quarantine;
use std::collections::VecDeque;
use std::time::Duration;
use verification_queue::VerificationQueue;

/// Requests are normally written with the next vote. This bounds the queue while none is cast.
const MAX_UNWRITTEN_REQUESTS: usize = 8192;
/// No vote writes the requests of a stall, and a restart must not lose their order.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(10);
/// The number of WAL records that a pooled request may retain.
const MAX_RETAINED_RECORDS: u64 = 4096;
/// The most that the log entries and links for one request take in a WAL record.
const ENTRY_BYTES_PER_REQUEST: usize =
    OPERATOR_COUNT * (size_of::<qcx_sequencer::Entry>() + size_of::<qcx_sequencer::Link>());

#[derive(Default)]
pub(super) struct RequestStore {
    pool: RequestPool,
    quarantine: Quarantine,
    expiry_limit: ExpiryLimit,
    verification_queue: VerificationQueue,
    /// Pooled requests that the write-ahead log (WAL) record `next_wal_sequence` will hold.
    unwritten_requests: Vec<SignedRequest>,
    write_deadline: Option<Timestamp>,
    next_wal_sequence: u64,
    /// The records that are not durable yet, each with the value of `written_byte_count` before it.
    unsynced_records: VecDeque<(u64, u64)>,
    written_byte_count: u64,
    /// From the oldest record of the rewritten requests to their new one, until that is durable.
    rewrite: Option<std::ops::Range<u64>>,
    /// The argument of the latest `rewrite_old_requests`.
    rewrite_horizon: Timestamp,
    fetched_at: Timestamp,
}

fn describe_request(
    env: &Environment,
    sequencer: &Sequencer,
    request: &SignedRequest,
) -> LoggedRequest {
    let predecessor = request.get_predecessor();
    let predecessor = predecessor.filter(|key| env.allows_links() && !sequencer.is_settled(key));
    LoggedRequest { key: request.into(), size: request.into(), predecessor }
}

impl RequestStore {
    pub fn request_count(&self) -> usize {
        self.pool.request_count()
    }

    pub fn event_count(&self) -> u64 {
        self.pool.event_count()
    }

    /// The pooled events that a frontend of this node has admitted.
    pub fn admitted_event_count(&self) -> u64 {
        self.pool.admitted_event_count()
    }

    /// When a peer last supplied a request.
    pub fn fetched_at(&self) -> Timestamp {
        self.fetched_at
    }

    /// Whether admission and the fetches for peers' logs must pause.
    pub fn is_full(&self) -> bool {
        self.pool.is_full()
    }

    /// `is_full` holds from 1 on.
    pub fn get_used_share(&self) -> f64 {
        self.pool.get_used_share()
    }

    /// Whether `request` is large and new, and the pool holds too many such bytes of its sender.
    pub fn exceeds_account_limit(&self, request: &SignedRequest, sender: SenderKind) -> bool {
        self.pool.exceeds_account_limit(request, sender)
    }

    /// Counts an admitted request towards its sender's limit while it is pooled. A fetched one does not
    /// count, because a peer can name any account.
    pub fn charge_account(&mut self, logged: &LoggedRequest, sender: SenderKind) {
        // This spares most requests the lookup.
        if logged.size != RequestSize::MIN {
            self.pool.charge_account(&logged.key, sender);
        }
    }

    /// Whether too many requests of `author`'s log wait for their verification.
    pub fn is_quarantine_full(&self, author: OperatorId) -> bool {
        self.quarantine.is_full(author)
    }

    pub fn get_request(&self, key: &RequestKey) -> Option<&SignedRequest> {
        self.pool.get(key)
    }

    /// In order of arrival.
    pub fn iter_requests(&self) -> impl Iterator<Item = &SignedRequest> {
        self.pool.iter_requests()
    }

    /// The second highest of the peers' log clocks.
    pub fn get_peer_clock(&self, now: Timestamp) -> Timestamp {
        self.expiry_limit.get_peer_clock(now)
    }

    pub fn has_expiry_in(&self, range: std::ops::Range<Timestamp>) -> bool {
        self.pool.has_expiry_in(range)
    }

    /// Whether a log entry for `key` needs no fetch.
    pub fn is_available(&self, sequencer: &Sequencer, key: &RequestKey) -> bool {
        self.pool.get(key).is_some() || sequencer.is_settled(key)
    }

    pub fn prefetch_keys(&self, keys: impl Iterator<Item = RequestKey>) {
        self.pool.prefetch_keys(keys);
    }

    /// Returns each request with the sequence number of its WAL record.
    pub fn remove_requests(&mut self, keys: &[RequestKey]) -> Vec<Option<(SignedRequest, u64)>> {
        let removed = self.pool.remove_requests(keys).into_iter();
        self.verification_queue.retain_pooled_requests(&self.pool);
        removed.map(|pooled| pooled.map(|pooled| (pooled.request, pooled.wal_sequence))).collect()
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.expiry_limit.set_offset(seat, None);
    }

    /// Pools a request from a frontend, or holds it until the expiry limit reaches it. Returns the
    /// key to append to the arrival log.
    pub fn insert_admitted(
        &mut self,
        env: &Environment,
        health: &PeerHealth,
        chain: &mut CommittedChain,
        request: SignedRequest,
        is_verified: bool,
    ) -> Option<LoggedRequest> {
        if request.expires_at > self.expiry_limit.get_limit(env.now) {
            self.expiry_limit.hold_request(request, env.now);
            return None;
        }
        self.insert_logged(env, health, chain, request, is_verified, true)
    }

    /// The argument for `compact_new_requests`.
    pub fn count_unwritten_requests(&self) -> usize {
        self.unwritten_requests.len()
    }

    /// Frees the memory that the requests pooled since `count_unwritten_requests` share with dropped
    /// ones, which no limit counts.
    pub fn compact_new_requests(&mut self, previous_count: usize) {
        let requests = &mut self.unwritten_requests[previous_count..];
        if compact_requests(requests.iter_mut()) {
            requests.iter().for_each(|request| self.pool.replace_request(request));
        }
    }

    /// Takes a request that this store has returned as loggable. Returns the key to append to the
    /// arrival log, unless the request is settled or already logged.
    pub fn insert_loggable(
        &mut self,
        env: &Environment,
        health: &PeerHealth,
        chain: &mut CommittedChain,
        request: SignedRequest,
        is_verified: bool,
    ) -> Option<LoggedRequest> {
        self.insert_logged(env, health, chain, request, is_verified, false)
    }

    fn insert_logged(
        &mut self,
        env: &Environment,
        health: &PeerHealth,
        chain: &mut CommittedChain,
        request: SignedRequest,
        is_verified: bool,
        is_admitted: bool,
    ) -> Option<LoggedRequest> {
        let key = RequestKey::from(&request);
        if chain.sequencer().is_settled(&key) {
            chain.supply_request(&request);
            return None;
        }
        let previous_state =
            self.pool.insert(&request, PoolState::Logged, is_admitted, self.next_wal_sequence);
        if previous_state == Some(PoolState::Logged) {
            return None;
        }
        self.expiry_limit.record_expiry(key.expires_at);
        self.verification_queue.push_request(env, health, &request, is_verified);
        let logged = describe_request(env, chain.sequencer(), &request);
        if previous_state.is_none() {
            self.unwritten_requests.push(request);
        }
        Some(logged)
    }

    /// Pools a request of `author`'s log. With `needs_commit`, it is verified only once a committed
    /// log holds it.
    pub fn insert_fetched(
        &mut self,
        chain: &mut CommittedChain,
        author: OperatorId,
        request: SignedRequest,
        needs_commit: bool,
        now: Timestamp,
    ) {
        let key = RequestKey::from(&request);
        self.fetched_at = now;
        let state = if needs_commit { PoolState::Uncommitted } else { PoolState::Quarantined };
        if chain.sequencer().is_settled(&key) {
            chain.supply_request(&request);
        } else if request.expires_at <= self.expiry_limit.get_limit(now)
            && self.pool.insert(&request, state, false, self.next_wal_sequence).is_none()
        {
            self.unwritten_requests.push(request.clone());
            if needs_commit {
                self.quarantine.push_uncommitted(author, key, now);
            } else {
                self.quarantine.push_arrival(author, request, now);
            }
        }
    }

    /// Returns the request as loggable if its signature is valid, and otherwise its log's author.
    pub fn apply_verdict(
        &mut self,
        (RelayedRequest { author, request }, is_valid): (RelayedRequest, bool),
        now: Timestamp,
    ) -> Result<SignedRequest, OperatorId> {
        self.quarantine.finish_verification(author);
        if is_valid {
            return Ok(request);
        }
        let key = RequestKey::from(&request);
        self.pool.set_state(&key, PoolState::Invalid);
        self.quarantine.push_invalid(key, now);
        Err(author)
    }

    /// Returns whether the arrival log must be reopened, because the expiry limit has moved.
    #[must_use]
    pub fn record_peer_clock(
        &mut self,
        sequencer: &Sequencer,
        peer: OperatorId,
        clock: Timestamp,
        now: Timestamp,
    ) -> bool {
        // Every log clock reaches the horizon once its replica has caught up.
        self.expiry_limit.record_clock(peer, clock.max(sequencer.horizon()), now)
    }

    /// Returns as loggable the admitted requests that the expiry limit has now reached.
    pub fn take_held_requests(&mut self, now: Timestamp) -> Vec<SignedRequest> {
        self.expiry_limit.take_held_requests(now)
    }

    /// Returns as loggable the invalid requests that a committed log holds. Sequencing them has no
    /// effect, and removes them from the sequencer.
    pub fn take_invalid_requests(
        &mut self,
        sequencer: &Sequencer,
        now: Timestamp,
    ) -> Vec<SignedRequest> {
        self.quarantine.take_invalid_requests(&self.pool, sequencer, now)
    }

    /// Like `take_invalid_requests`, without a delay, for those that a link names. While only one honest
    /// log has such a request, a false timestamp can release its successor at that log's old time.
    pub fn take_invalid_predecessors(&mut self, chain: &CommittedChain) -> Vec<SignedRequest> {
        self.quarantine.take_invalid_predecessors(&self.pool, chain)
    }

    /// Returns the keys with which a new incarnation of the arrival log begins.
    pub fn begin_incarnation(
        &mut self,
        env: &Environment,
        sequencer: &Sequencer,
    ) -> Vec<LoggedRequest> {
        self.remove_settled_requests(sequencer);
        let mut keys = self.pool.list_logged_keys();
        self.expiry_limit.filter_pooled_keys(&mut keys, env.now);
        let requests = keys.iter().filter_map(|key| self.pool.get(key));
        requests.map(|request| describe_request(env, sequencer, request)).collect()
    }

    pub fn remove_settled_requests(&mut self, sequencer: &Sequencer) {
        self.pool.remove_matching(|key| sequencer.is_settled(key));
    }

    pub fn remove_expired_requests(&mut self, horizon: Timestamp) {
        if self.pool.has_expiry_in(Timestamp::ZERO..horizon) {
            self.pool.remove_matching(|key| key.expires_at < horizon);
        }
        self.quarantine.forget_removed_requests(&self.pool);
    }

    /// Drops the unlogged requests that are old at `time` and that none of `blocks` names. Until its
    /// expiry, each would retain memory outside the pool's limit, and all later WAL records. Returns
    /// the dropped keys, or `None` if no request is old.
    pub fn drop_unlogged_requests<'a>(
        &mut self,
        sequencer: &Sequencer,
        blocks: impl Iterator<Item = &'a Block>,
        time: Timestamp,
    ) -> Option<HashSet<RequestKey>> {
        let mut keys = self.quarantine.list_old_keys(&self.pool, sequencer, time);
        if keys.is_empty() {
            return None;
        }
        for segment in blocks.flat_map(Block::segments) {
            segment.entries().iter().for_each(|entry| _ = keys.remove(&entry.key));
        }
        self.pool.remove_requests(&Vec::from_iter(keys.iter().copied()));
        self.quarantine.forget_removed_requests(&self.pool);
        Some(keys)
    }

    pub fn restore_requests(&mut self, wal_sequence: u64, requests: &[SignedRequest]) {
        for request in requests {
            // A disaster recovery adds the opened requests of another operator's history.
            self.pool.insert(
                &request.clone().into_original(),
                PoolState::Logged,
                false,
                wal_sequence,
            );
        }
        self.next_wal_sequence = wal_sequence + 1;
    }

    /// The WAL holds no verdicts, so a restarted replica verifies what it logs again.
    pub fn quarantine_restored_requests(&mut self, env: &Environment, sequencer: &Sequencer) {
        self.remove_settled_requests(sequencer);
        let max_expiry = self.expiry_limit.get_limit(env.now);
        for request in self.pool.quarantine_logged_requests(max_expiry) {
            self.quarantine.push_arrival(env.operator, request, env.now);
        }
        self.quarantine.mark_restored();
    }

    /// Whether a new request would be logged before one that arrived before the restart.
    pub fn is_restoring(&self) -> bool {
        self.quarantine.is_restoring()
    }

    pub fn needs_wal_record(&self) -> bool {
        self.unwritten_requests.len() >= MAX_UNWRITTEN_REQUESTS
    }

    /// Returns whether a request has waited `MAX_WRITE_DELAY` for a WAL record.
    pub fn poll_write_deadline(&mut self, env: &mut Environment) -> bool {
        !self.unwritten_requests.is_empty()
            && env.poll_deadline(*self.write_deadline.get_or_insert(env.now + MAX_WRITE_DELAY))
    }

    /// Must be called for every WAL record.
    pub fn take_unwritten_requests(&mut self, wal_sequence: u64) -> Vec<SignedRequest> {
        assert_eq!(wal_sequence, self.next_wal_sequence, "a WAL record was skipped");
        self.next_wal_sequence += 1;
        self.write_deadline = None;
        self.unsynced_records.push_back((wal_sequence, self.written_byte_count));
        let sizes = self.unwritten_requests.iter().map(|request| request.as_bytes().len());
        self.written_byte_count +=
            sizes.map(|size| (size + ENTRY_BYTES_PER_REQUEST) as u64).sum::<u64>();
        std::mem::take(&mut self.unwritten_requests)
    }

    /// The memory of the WAL records that are not durable yet.
    pub fn count_unsynced_bytes(&self) -> u64 {
        self.unsynced_records
            .front()
            .map_or(0, |(_, preceding)| self.written_byte_count - preceding)
    }

    /// The oldest of those records.
    pub fn find_unsynced_sequence(&self) -> Option<u64> {
        self.unsynced_records.front().map(|&(wal_sequence, _)| wal_sequence)
    }

    /// The oldest WAL record that a pooled request needs.
    pub fn find_min_wal_sequence(&self) -> u64 {
        let replaced_sequence = self.rewrite.as_ref().map(|sequences| sequences.start);
        replaced_sequence.or_else(|| self.pool.min_wal_sequence()).unwrap_or(self.next_wal_sequence)
    }

    /// Moves old requests to the next WAL record. Each would otherwise retain all later records
    /// until its expiry, which can be hours away after the clocks have stepped back.
    ///
    /// While `horizon` stands still, every request waits, and each rewrite would only enlarge the WAL.
    pub fn rewrite_old_requests(&mut self, horizon: Timestamp) {
        if std::mem::replace(&mut self.rewrite_horizon, horizon) == horizon {
            return;
        }
        let sequences = self.find_min_wal_sequence()..self.next_wal_sequence;
        if self.rewrite.is_none() && sequences.start + MAX_RETAINED_RECORDS < sequences.end {
            let min_sequence = sequences.end - MAX_RETAINED_RECORDS / 2;
            self.unwritten_requests.extend(self.pool.move_requests(min_sequence, sequences.end));
            self.rewrite = Some(sequences);
        }
    }

    pub fn record_sync(&mut self, synced_sequence: u64) {
        while self
            .unsynced_records
            .pop_front_if(|(sequence, _)| *sequence <= synced_sequence)
            .is_some()
        {}
        self.rewrite.take_if(|sequences| sequences.end <= synced_sequence);
    }

    /// A block can hold requests that this replica admitted after its own segment. Without a verdict
    /// from their verifiers, every replica would verify them after the commit.
    pub fn flush_verification_queue(&mut self, env: &mut Environment) {
        self.verification_queue.flush(env, self.pool.request_count());
    }

    /// Passes the requests that are due to the verification stage.
    pub fn poll(&mut self, env: &mut Environment, chain: &CommittedChain) {
        self.quarantine.poll(env, &mut self.pool, chain);
        self.verification_queue.poll(env, self.pool.request_count());
    }
}
