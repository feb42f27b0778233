//! Decides which requests are admitted, before their signatures are verified.
//!
//! A request is charged to its account only if its key belongs to that account and is logged in on
//! the connection. A forged request or a foreign key therefore costs the named account nothing.

use super::entries::{hash_entry, hash_revocation};
use super::overload::{Backlog, OverloadController};
use super::rate::RateEstimator;
use super::routes::Routes;
use super::senders::{AccountSlot, GroupBit, Sender, Senders, compute_entry_limit};
use super::sessions::Sessions;
use super::shard_delays::ShardDelays;
use super::shedding::{CANCELLATION_WEIGHT, compute_cancellation_allowance, hash_to_unit_interval};
use super::{FrontendConfig, FrontendContext, KeyChange, OrderingLoad, PeerRules, RateLimit};
use crate::ConnectionId;
use crate::execution::ExecutedBatch;
use foldhash::HashMap;
use qcx_engine::EVENT_WORK;
use qcx_protocol::capability::Capability;
use qcx_protocol::controls::Authorities;
use qcx_protocol::event::{Action, Authorizer, Event, MAX_API_KEYS};
use qcx_protocol::hash::HashDomain;
use qcx_protocol::message::RefusalCause;
use qcx_protocol::request::{MAX_REQUEST_LIFETIME, Request};
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::sealing::{Seal, SealState, is_epoch_accepted};
use qcx_protocol::{
    AccountId, Committee, CommitteeChain, GroupId, OPERATOR_COUNT, PublicKey, RequestClass,
    SignedRequest, Timestamp,
};
use qcx_sequencer::PartitionedMap;
use std::sync::Arc;

const APPROVALS_DOMAIN: HashDomain = HashDomain::new("qcx/1/admission-approvals");
/// A request costs at least one event for this many bytes.
const BYTES_PER_EVENT: usize = 256;
/// The cost, in events, of a signature that execution verifies.
const EVENTS_PER_SIGNATURE: usize = 20;
/// A key leaves up to twice `burst` divided by this to its account's keys that have sent fewer entries.
const ENTRY_RESERVE_DIVISOR: u64 = 32;
/// A sender can choose `expires_at` so that its hash is always low. Its admitted rate is then
/// still bounded by this multiple of the threshold.
const MAX_THRESHOLD_EXCESS: f64 = 2.0;
/// The cancellations of one account that are admitted while the disk is nearly full.
const DISK_FULL_LIMIT: RateLimit = RateLimit { per_second: 1_000, burst: 10_000 };
/// The same for all other requests that pass `is_allowed_on_full_disk`. At `DISK_FULL_LIMIT`, market
/// makers would keep trading beside their cancellations until the disk has no room for any.
pub(super) const DISK_FULL_MIXED_LIMIT: RateLimit = RateLimit { per_second: 1, burst: 1_000 };
/// An account has cancellation credit while its `order_balance` exceeds the lower bound, which covers
/// orders that this frontend has not seen.
const ORDER_BALANCE_RANGE: (i64, i64) = (-25_000, 200_000);
/// In work units, for one account in all shards: a few percent of a core.
const REJECTED_SCAN_LIMIT: RateLimit = RateLimit { per_second: 500_000, burst: 1_000_000 };

/// Orders admitted requests for the case that a frontend cannot process them all. Lowest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_order: bool,
    /// The bits of a positive float, which sort like its value.
    score_bits: u64,
}

#[derive(Default)]
struct GroupAdmission {
    bit: GroupBit,
    /// Both are indexed by shard. A shard's former group keeps the values of the time of its move.
    authorities: Vec<Arc<Authorities>>,
    rules_versions: Vec<RulesVersion>,
    controller: OverloadController,
    load: OrderingLoad,
    /// The node's backlog as it affects this group. See `Admission::set_load`.
    effective_backlog: u64,
    /// The same share of `max_backlog_events` as `load` uses of its limits in bytes, so that shedding
    /// precedes those too.
    byte_backlog: u64,
    /// Events admitted since `load` arrived, which it cannot include. Ordering answers every
    /// admission with a new load.
    unreported_event_count: u64,
    /// The same for `Sender::Approved`. Anyone can forge approvals, which are verified only after
    /// admission, so these events do not count against other senders.
    unreported_approved_event_count: u64,
    /// Whether a request was shed since the latest `take_shedding_report`.
    has_shed: bool,
    is_disk_full: bool,
    shard_delays: ShardDelays,
    /// For each account key, the number of the group's shards in which it is valid.
    key_shard_counts: PartitionedMap<(AccountId, PublicKey), u16>,
}

impl GroupAdmission {
    fn compute_backlog(&self, unreported_count: u64) -> Backlog {
        let OrderingLoad { backlog_event_count, limit_halving_count, round_trip, .. } = self.load;
        // Ordering's own limits still bound the memory.
        if self.load.is_only_replica_behind {
            return Backlog { round_trip, ..Backlog::default() };
        }
        let count_queued_events =
            |count: u64| count.saturating_sub(self.load.delayed_event_count) + unreported_count;
        Backlog {
            event_count: count_queued_events(backlog_event_count),
            admitted_event_count: count_queued_events(self.load.admitted_event_count),
            memory_event_count: ((self.effective_backlog + unreported_count)
                << limit_halving_count)
                .max(self.byte_backlog.saturating_add(unreported_count)),
            round_trip,
        }
    }

    fn get_unreported_count_mut(&mut self, sender: Sender) -> &mut u64 {
        match sender {
            Sender::Approved(_) | Sender::Entrant(_) => &mut self.unreported_approved_event_count,
            Sender::Account(_) | Sender::Anonymous => &mut self.unreported_event_count,
        }
    }
}

pub struct Admission {
    config: FrontendConfig,
    /// As of the latest `FrontendNotice::CommitteeChanged`.
    pub committees: Arc<CommitteeChain>,
    peer_rules: PeerRules,
    groups: HashMap<GroupId, GroupAdmission>,
    pub routes: Routes,
    pub senders: Senders,
    throughput: RateEstimator,
}

impl Admission {
    pub fn new(context: &FrontendContext, config: FrontendConfig) -> Self {
        let (authorities, shard_count) = (
            Arc::new(Authorities::from_genesis(&context.genesis)),
            context.genesis.shard_groups.len(),
        );
        let create_state = |index| GroupAdmission {
            authorities: vec![authorities.clone(); shard_count],
            rules_versions: vec![context.genesis.get_initial_rules(); shard_count],
            bit: GroupBit::from_index(index),
            controller: OverloadController::new(&config),
            ..Default::default()
        };
        Self {
            committees: context.committees.get_chain(),
            peer_rules: context.peer_rules.clone(),
            groups: context
                .groups
                .iter()
                .zip(0..)
                .map(|(&group, index)| (group, create_state(index)))
                .collect(),
            routes: Routes::new(context),
            senders: Senders::default(),
            throughput: RateEstimator::default(),
            config,
        }
    }

    /// Groups share the node's memory and cores, so every group's backlog counts, but only up to
    /// the size of this group's: a hot or stalled group does not make the others refuse requests.
    pub fn set_load(&mut self, group: GroupId, load: OrderingLoad, now: Timestamp) {
        let other_backlog = (self.groups.iter().filter(|(id, _)| **id != group))
            .map(|(_, other)| other.load.backlog_event_count.min(load.backlog_event_count))
            .sum::<u64>();
        if let Some(state) = self.groups.get_mut(&group) {
            state.load = load;
            state.effective_backlog = load.backlog_event_count + other_backlog;
            let used_share = f64::from(load.memory_use_per_mille) / 1000.0;
            state.byte_backlog = (used_share * self.config.max_backlog_events as f64) as u64;
            (state.unreported_event_count, state.unreported_approved_event_count) = (0, 0);
            // An added group executes nothing before its move, which is no stall.
            if self.routes.has_state(group) {
                state.controller.record_backlog(state.compute_backlog(0), now);
            }
        }
    }

    /// Returns whether `group` has shed a request since the previous call.
    pub fn take_shedding_report(&mut self, group: GroupId) -> bool {
        self.groups.get_mut(&group).is_some_and(|state| std::mem::take(&mut state.has_shed))
    }

    pub fn set_disk_full(&mut self, group: GroupId, is_disk_full: bool) {
        if let Some(state) = self.groups.get_mut(&group) {
            state.is_disk_full = is_disk_full;
        }
    }

    pub fn apply_key_changes(&mut self, group: GroupId, changes: &[KeyChange], is_complete: bool) {
        let Some(state) = self.groups.get_mut(&group) else { return };
        if is_complete {
            state.key_shard_counts = PartitionedMap::default();
            self.senders.clear_authorizations();
        }
        for change in changes {
            let (account, key, is_added) = match *change {
                KeyChange::Account { account, key, is_added } => (account, key, is_added),
                KeyChange::Authorities { shard, ref authorities } => {
                    state.authorities[usize::from(shard.0)] = authorities.clone();
                    continue;
                }
                KeyChange::Rules { shard, version } => {
                    state.rules_versions[usize::from(shard.0)] = version;
                    continue;
                }
            };
            if !is_added && let Some(slot) = self.senders.find_account(account) {
                self.senders.get_account_mut(slot).authorization.clear();
            }
            let shard_count = state.key_shard_counts.get_or_insert_with((account, key), || 0);
            *shard_count = if is_added { *shard_count + 1 } else { shard_count.saturating_sub(1) };
            if *shard_count == 0 {
                state.key_shard_counts.remove(&(account, key));
            }
        }
    }

    pub fn record_batch(&mut self, group: GroupId, batch: &ExecutedBatch, now: Timestamp) {
        self.throughput.record_events(batch.event_count, now);
        for &(account, work) in &batch.account_work {
            let slot = self.senders.find_or_insert_account(account);
            let usage = &mut self.senders.get_account_mut(slot).usage;
            usage.bucket.consume_tokens(work.total / EVENT_WORK, self.config.account_limit, now);
            usage.scan_bucket.consume_tokens(work.rejected_scans, REJECTED_SCAN_LIMIT, now);
            usage.orders.offered.record_events(work.total / EVENT_WORK, now);
        }
        if let Some(state) = self.groups.get_mut(&group) {
            let is_account_key = |sender: &_| state.key_shard_counts.get(sender).is_some();
            state.shard_delays.record_batch(batch, is_account_key, now);
            state.controller.record_batch(batch.event_count, state.compute_backlog(0), now);
        }
    }

    /// Returns the most advanced arrival-log clock of the node's groups, preferably a synchronized one.
    pub fn get_log_time(&self, now: Timestamp) -> Timestamp {
        let loads = self.groups.values().map(|state| &state.load);
        let clocks = loads.map(|load| (load.is_clock_synchronized, load.clock_offset));
        now + clocks.max().unwrap_or_default().1
    }

    /// Refuses an `expires_at` or `min_time` too far ahead. `group` is hosted.
    pub fn check_upper_time_bound(
        &self,
        group: GroupId,
        time: Timestamp,
        now: Timestamp,
    ) -> Result<(), RefusalCause> {
        let max_time = now + self.groups[&group].load.clock_offset + MAX_REQUEST_LIFETIME;
        (time <= max_time).then_some(()).ok_or(RefusalCause::TooFarAhead)
    }

    /// Returns the group of a request that a block can open. Its tags are checked only after ordering:
    /// a void request costs its sender as much as any other.
    fn check_seal(&self, Seal { group, epoch, state, .. }: Seal) -> Result<GroupId, RefusalCause> {
        let committee = self.committees.get_committee(epoch);
        if state != SealState::Sealed
            || !is_epoch_accepted(self.committees.epoch(), epoch)
            || !committee.is_ok_and(Committee::is_sealing)
        {
            return Err(RefusalCause::InvalidSeal);
        }
        self.groups.contains_key(&group).then_some(group).ok_or(RefusalCause::UnknownShard)
    }

    /// Checks the limits that do not depend on the sender's usage, and identifies the sender. `slot` is
    /// that of the request's account, if the caller has found it.
    pub fn classify_request(
        &mut self,
        connection: ConnectionId,
        request: &SignedRequest,
        copy_group: Option<GroupId>,
        slot: Option<AccountSlot>,
        sessions: &Sessions,
        now: Timestamp,
    ) -> Result<(GroupId, Sender), RefusalCause> {
        let sealed_group = request.get_seal().map(|seal| self.check_seal(seal)).transpose()?;
        let group = match sealed_group.or(copy_group) {
            Some(group) => self.routes.check_route(group, request)?,
            None => self.routes.route_request(request)?,
        };
        let state = &self.groups[&group];
        if !self.routes.admits_requests(group, now)
            || (self.config.requires_ready_destination
                && self.routes.has_move_to_unready_group(group, request, now))
        {
            return Err(RefusalCause::Unavailable);
        }
        if self.has_unsupported_activation(group, request) {
            return Err(RefusalCause::Unavailable);
        }
        if !state.load.is_accepting {
            let is_full = state.effective_backlog.max(state.byte_backlog)
                >= self.config.shedding_backlog_events;
            return Err(if is_full { RefusalCause::Overloaded } else { RefusalCause::Unavailable });
        }
        if request.expires_at < state.load.horizon {
            return Err(RefusalCause::Expired);
        }
        self.check_upper_time_bound(group, request.expires_at, now)?;
        let login = (connection, request.key);
        let sender = if request.class() == RequestClass::Authenticated
            && request.part_count() == 1
            && let part = request.decode_part(0)
            && self.has_authority_threshold(group, &part)
        {
            Sender::Approved(hash_approvals(&part))
        } else if let Some(slot) = slot
            && self.senders.get_account_mut(slot).authorization.contains(&login, state.bit)
        {
            Sender::Account(slot)
        } else if sessions.is_logged_in(connection, &request.key)
            && state.key_shard_counts.get(&(request.account, request.key)).is_some()
        {
            let slot = self.senders.find_or_insert_account(request.account);
            self.senders.get_account_mut(slot).authorization.insert(login, state.bit);
            Sender::Account(slot)
        } else if sessions.is_logged_in(connection, &request.key)
            && let Some(hash) = hash_entry(request, &self.committees)
        {
            Sender::Entrant(hash)
        } else {
            Sender::Anonymous
        };
        Ok((group, sender))
    }

    /// Whether `request` activates rules that would leave `group` without a quorum. A request with
    /// approvals is never sealed.
    fn has_unsupported_activation(&self, group: GroupId, request: &SignedRequest) -> bool {
        request.class() == RequestClass::Authenticated
            && request.decode_parts().any(|part| {
                let active = self.groups[&group].rules_versions[usize::from(part.shard.0)].into();
                part.events.iter().any(|event| {
                    matches!(event.action, Action::ActivateRules { version }
                        if version > active && !self.peer_rules.has_quorum(group, version))
                })
            })
    }

    /// Returns no key unless `group` is an added group that waits for its shards.
    pub fn list_administrators(&self, group: GroupId) -> &[PublicKey] {
        let shard = self.routes.find_awaited_shard(group);
        shard.map_or(&[], |shard| {
            &self.groups[&group].authorities[usize::from(shard.0)].administrators.keys
        })
    }

    /// Whether the approvals name a threshold of distinct keys of the authority and no other key.
    fn has_authority_threshold(&self, group: GroupId, request: &Request) -> bool {
        let authorities = &self.groups[&group].authorities[usize::from(request.shard.0)];
        let authorizer = request.events.first().map(|event| event.action.authorizer());
        let Some(authority) = authorizer.and_then(|value| authorities.get_authority(value)) else {
            return false;
        };
        let has_approved = |key| request.approvals.iter().any(|approval| approval.key == key);
        let approver_count = authority.keys.iter().filter(|&&key| has_approved(key)).count();
        approver_count >= authority.threshold.into() && approver_count == request.approvals.len()
    }

    /// Returns the tokens for the largest results of the management events that no shard limits.
    /// `record_batch` charges too late for those, because one batch can hold a whole burst.
    fn compute_result_cost(&self, group: GroupId, request: &SignedRequest) -> u64 {
        if request.class() == RequestClass::Cancellation || !request.is_readable() {
            return 0;
        }
        let mut event_count = 0;
        for (index, summary) in request.iter_part_summaries().enumerate() {
            let rules = self.groups[&group].rules_versions[usize::from(summary.shard.0)];
            if !rules.has_capability(Capability::ResultLimits) {
                let is_management =
                    |event: &&Event| event.get_authorizer() == Authorizer::AccountManagement;
                event_count +=
                    request.decode_part(index).events.iter().filter(is_management).count();
            }
        }
        (event_count * MAX_API_KEYS) as u64
    }

    /// Applies the rate limit and load shedding, and charges `sender` if the request is admitted.
    pub fn admit_request(
        &mut self,
        request: &SignedRequest,
        group: GroupId,
        sender: Sender,
        now: Timestamp,
    ) -> Result<Rank, RefusalCause> {
        if let Sender::Entrant(_) = sender {
            return self.admit_entry(request, group, sender, now);
        }
        match self.charge_request(request, group, sender, sender, now) {
            // A key can exhaust its account's limits, which must not block its own revocation.
            Err(RefusalCause::RateLimited | RefusalCause::DiskFull)
                if matches!(sender, Sender::Account(_))
                    && let has_result_limits = self.compute_result_cost(group, request) == 0
                    && let Some(hash) = hash_revocation(request, has_result_limits) =>
            {
                self.charge_request(request, group, sender, Sender::Entrant(hash), now)
            }
            result => result,
        }
    }

    /// Also charges the signing key, so that a revoked one cannot keep the limit of the grants exhausted.
    /// A key that has used more only has a lower priority, because a stall makes clients sign entries again.
    fn admit_entry(
        &mut self,
        request: &SignedRequest,
        group: GroupId,
        sender: Sender,
        now: Timestamp,
    ) -> Result<Rank, RefusalCause> {
        let (key, limit) =
            ((request.account, request.key), compute_entry_limit(self.config.approved_limit));
        let mut bucket = self.senders.entry_buckets.get(&key).copied().unwrap_or_default();
        let token_count = compute_cost(request) + self.compute_result_cost(group, request);
        // It rises steeply at first, so that each key soon leaves a whole entry to an unused one.
        let used_count = (bucket.count_consumed_tokens(limit, now) as u64).min(limit.burst);
        let reserve = used_count.min(limit.burst / ENTRY_RESERVE_DIVISOR)
            + used_count / ENTRY_RESERVE_DIVISOR;
        let (shared_limit, usage) =
            (sender.get_limit(&self.config), self.senders.get_usage_mut(sender));
        if reserve > 0 && !usage.bucket.has_tokens(token_count + reserve, shared_limit, now) {
            return Err(RefusalCause::RateLimited);
        }
        let rank = self.charge_request(request, group, sender, sender, now)?;
        bucket.consume_tokens(token_count, limit, now);
        self.senders.entry_buckets.insert(key, bucket);
        Ok(rank)
    }

    /// Like `admit_request`, with the limits and the usage of `payer`.
    fn charge_request(
        &mut self,
        request: &SignedRequest,
        group: GroupId,
        sender: Sender,
        payer: Sender,
        now: Timestamp,
    ) -> Result<Rank, RefusalCause> {
        let cost = compute_cost(request);
        let token_count = cost + self.compute_result_cost(group, request);
        let state = self.groups.get_mut(&group).ok_or(RefusalCause::UnknownShard)?;
        let usage = self.senders.get_usage_mut(payer);
        let is_account = matches!(sender, Sender::Account(_));
        let is_cancellation = is_account && request.class() == RequestClass::Cancellation;
        let class = if is_cancellation { &mut usage.cancellations } else { &mut usage.orders };
        let offered_rate = class.offered.record_events(cost, now);
        let (disk_bucket, disk_limit) = if is_cancellation {
            (&mut usage.disk_full_bucket, DISK_FULL_LIMIT)
        } else {
            (&mut usage.disk_full_mixed_bucket, DISK_FULL_MIXED_LIMIT)
        };
        if state.is_disk_full
            && !(disk_bucket.has_tokens(1, disk_limit, now)
                && is_allowed_on_full_disk(request, sender))
        {
            return Err(RefusalCause::DiskFull);
        }
        let limit = payer.get_limit(&self.config);
        let may_scan = || usage.scan_bucket.has_tokens(0, REJECTED_SCAN_LIMIT, now);
        // A request that costs more than the burst needs a full bucket, and leaves a deficit.
        if !(usage.bucket.has_tokens(token_count.min(limit.burst.max(1)), limit, now)
            && (is_cancellation || may_scan()))
        {
            return Err(RefusalCause::RateLimited);
        }

        let score = offered_rate * hash_to_unit_interval(request);
        let mut unreported_count = state.unreported_event_count;
        if matches!(sender, Sender::Approved(_) | Sender::Entrant(_)) {
            unreported_count += state.unreported_approved_event_count;
        }
        let (min_balance, max_balance) = ORDER_BALANCE_RANGE;
        let has_credit = usage.order_balance > min_balance;
        let allowance =
            compute_cancellation_allowance(self.throughput.record_events(0, now), has_credit);
        let backlog = state.compute_backlog(unreported_count);
        let get_shard_lead = || state.shard_delays.compute_lead(request, is_account);
        if let Some(threshold) = state.controller.compute_threshold(backlog, get_shard_lead, now) {
            let threshold = match is_cancellation {
                true => threshold.compute_for_cancellations(allowance),
                false => threshold.orders,
            };
            if score.max(class.admitted.get_rate(now) / MAX_THRESHOLD_EXCESS) > threshold {
                state.has_shed = true;
                return Err(RefusalCause::Overloaded);
            }
            class.admitted.record_events(cost, now);
        }

        usage.bucket.consume_tokens(token_count, limit, now);
        if state.is_disk_full {
            disk_bucket.consume_tokens(cost, disk_limit, now);
        }
        let change = if is_cancellation { -cost.cast_signed() } else { cost.cast_signed() };
        usage.order_balance = (usage.order_balance + change).clamp(min_balance, max_balance);
        *state.get_unreported_count_mut(sender) += request.event_count() as u64;
        let is_order = !is_cancellation || score > allowance;
        let score = if is_cancellation { score / CANCELLATION_WEIGHT } else { score };
        Ok(Rank { is_order, score_bits: score.to_bits() })
    }

    /// Removes an admitted request from the backlog because it will not reach ordering. Anyone
    /// can copy approvals into a request with an invalid signature, so their tokens are refunded.
    pub fn revoke_admission(&mut self, request: &SignedRequest, group: GroupId, sender: Sender) {
        let Some(state) = self.groups.get(&group) else { return };
        if let Sender::Approved(_) | Sender::Entrant(_) = sender {
            let result_cost = self.compute_result_cost(group, request);
            let (usage, cost) = (self.senders.get_usage_mut(sender), compute_cost(request));
            usage.bucket.refund_tokens(cost + result_cost);
            if state.is_disk_full {
                usage.disk_full_mixed_bucket.refund_tokens(cost);
            }
            if let Sender::Entrant(_) = sender
                && let Some(bucket) =
                    self.senders.entry_buckets.get_mut(&(request.account, request.key))
            {
                bucket.refund_tokens(cost + result_cost);
            }
        }
        let state = self.groups.get_mut(&group).expect("the group was found above");
        let event_count = state.get_unreported_count_mut(sender);
        *event_count = event_count.saturating_sub(request.event_count() as u64);
    }
}

/// A full disk keeps its remaining space for what lowers risk: cancellations, revocations of keys,
/// and the authorities' controls. Registrations and deposits can come in any number.
fn is_allowed_on_full_disk(request: &SignedRequest, sender: Sender) -> bool {
    let is_funding =
        |event: &Event| matches!(event.action, Action::Register { .. } | Action::Deposit { .. });
    match sender {
        Sender::Account(_) | Sender::Entrant(_) => request.lowers_risk(),
        Sender::Approved(_) => !request.decode_part(0).events.iter().any(is_funding),
        Sender::Anonymous => false,
    }
}

fn hash_approvals(request: &Request) -> u64 {
    let content = (request.shard, request.account, &request.events, &request.approvals);
    APPROVALS_DOMAIN.hash_value(&content).get_prefix()
}

/// Returns the cost of a request in events, including its size and its work in execution.
fn compute_cost(request: &SignedRequest) -> u64 {
    let size_cost = request.event_count().max(request.as_bytes().len() / BYTES_PER_EVENT);
    let mut signature_count = 0;
    if request.class() == RequestClass::Authenticated {
        for part in request.decode_parts() {
            let proofs = part.events.iter().filter(|event| event.action.has_transfer_proof());
            signature_count += part.approvals.len() + proofs.count() * OPERATOR_COUNT;
        }
    }
    (size_cost + signature_count * EVENTS_PER_SIGNATURE) as u64
}
