//! Requests that wait for an event number, or for an index of their stream.

use crate::collections::PagedVec;
use qcx_protocol::capability::Capability;
use qcx_protocol::event::Authorizer;
use qcx_protocol::request::Request;
use qcx_protocol::rules::RulesVersion;
use qcx_protocol::stream::StreamPosition;
use qcx_protocol::{AccountId, Digest, OrderNumber, RequestPart, Signature, Timestamp, codec};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// How long a request waits for the event that its `after` names.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// About 30,000 single-event requests.
const MAX_ACCOUNT_BYTES: usize = 4 << 20;
const MAX_SHARD_BYTES: usize = 16 << 20;
/// What an account may hold even when other accounts have used up `MAX_SHARD_BYTES`.
const GUARANTEED_ACCOUNT_BYTES: usize = 4 << 10;
/// With `Capability::ResultLimits`. All waiting events can produce their records in one batch, and
/// a record needs this much memory even for an event of 3 bytes.
const MIN_BYTES_PER_EVENT: usize = 128;

pub(crate) type NumberSpace = (AccountId, Authorizer);
pub(crate) type Predecessor = (NumberSpace, Dependency);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Dependency {
    Number(OrderNumber),
    Stream { stream: u64, index: u64 },
}

pub(crate) fn get_predecessor(request: &Request) -> Option<Predecessor> {
    let first_event = request.events.first()?;
    let dependency = match first_event.envelope.stream {
        Some(StreamPosition { stream, after: Some(index), .. }) => {
            Dependency::Stream { stream, index }
        }
        _ => Dependency::Number(request.after?),
    };
    Some(((request.account, first_event.get_authorizer()), dependency))
}

/// The size of one request or of several. It does not depend on the rules version.
#[derive(Clone, Copy, Default)]
struct WaitingSize {
    byte_count: usize,
    event_count: usize,
}

impl WaitingSize {
    /// Counts the bytes that `request` would have with a signature of its own.
    fn from_request(request: &Request) -> Self {
        let byte_count = size_of::<Signature>() + codec::encode(request).len();
        Self { byte_count, event_count: request.events.len() }
    }

    fn add_size(&mut self, other: Self) {
        self.byte_count += other.byte_count;
        self.event_count += other.event_count;
    }

    fn subtract_size(&mut self, other: Self) {
        self.byte_count -= other.byte_count;
        self.event_count -= other.event_count;
    }

    fn can_add_size(mut self, other: Self, max_bytes: usize, rules: RulesVersion) -> bool {
        self.add_size(other);
        self.byte_count <= max_bytes
            && (self.event_count * MIN_BYTES_PER_EVENT <= max_bytes
                || !rules.has_capability(Capability::ResultLimits))
    }
}

#[derive(Clone)]
struct WaitingRequest {
    /// Orders the requests by arrival. A snapshot holds the order, not the values.
    arrival_index: u64,
    deadline: Timestamp,
    request: Arc<RequestPart>,
}

/// The replicated part of `WaitingRequests`. Slot positions are local to a replica.
#[derive(Clone, Default)]
pub(crate) struct WaitingSlots(PagedVec<Option<WaitingRequest>, 32>);

impl WaitingSlots {
    /// `requests` holds each request with its deadline.
    pub fn from_arrivals(requests: impl Iterator<Item = (Timestamp, Arc<RequestPart>)>) -> Self {
        let mut slots = PagedVec::default();
        for (arrival_index, (deadline, request)) in (0..).zip(requests) {
            slots.push(Some(WaitingRequest { arrival_index, deadline, request }));
        }
        Self(slots)
    }

    pub fn iter_by_arrival(&self) -> impl Iterator<Item = (Timestamp, Arc<RequestPart>)> {
        let mut requests: Vec<_> = self.0.iter().flatten().collect();
        requests.sort_by_key(|waiting| waiting.arrival_index);
        requests.into_iter().map(|waiting| (waiting.deadline, waiting.request.clone()))
    }

    pub fn list_requests(&self) -> impl Iterator<Item = &RequestPart> {
        self.0.iter().flatten().map(|waiting| &*waiting.request)
    }
}

#[derive(Default)]
pub(crate) struct WaitingRequests {
    slots: WaitingSlots,
    vacant_slots: Vec<u32>,
    arrival_count: u64,
    by_predecessor: BTreeMap<(Predecessor, u64), u32>,
    by_deadline: BTreeMap<(Timestamp, u64), u32>,
    digests: BTreeSet<Digest>,
    account_sizes: BTreeMap<NumberSpace, WaitingSize>,
    total_size: WaitingSize,
}

impl WaitingRequests {
    pub fn new(slots: &WaitingSlots) -> Self {
        let mut restored = Self::default();
        for (deadline, request) in slots.iter_by_arrival() {
            restored.insert(request, deadline);
        }
        restored
    }

    pub fn share_pages(&mut self) {
        self.slots.0.share_pages();
    }

    pub fn slots(&self) -> &WaitingSlots {
        &self.slots
    }

    /// Returns `false` if `request` exceeds a size limit. A request that already waits is ignored.
    pub fn try_insert(
        &mut self,
        space: NumberSpace,
        request: &RequestPart,
        time: Timestamp,
        rules: RulesVersion,
    ) -> bool {
        if self.digests.contains(&request.digest()) {
            return true;
        }
        let size = WaitingSize::from_request(request);
        let is_shard_full = !self.total_size.can_add_size(size, MAX_SHARD_BYTES, rules);
        let limit = if is_shard_full { GUARANTEED_ACCOUNT_BYTES } else { MAX_ACCOUNT_BYTES };
        let account_size = self.account_sizes.get(&space).copied().unwrap_or_default();
        if !account_size.can_add_size(size, limit, rules) {
            return false;
        }
        self.insert(Arc::new(request.clone()), request.expires_at.min(time + WAIT_TIMEOUT));
        true
    }

    fn insert(&mut self, request: Arc<RequestPart>, deadline: Timestamp) {
        let predecessor = get_predecessor(&request).expect("a waiting request has a predecessor");
        let slot = self.vacant_slots.pop().unwrap_or_else(|| self.slots.0.push(None));
        let arrival_index = self.arrival_count;
        self.arrival_count += 1;
        self.by_predecessor.insert((predecessor, arrival_index), slot);
        self.by_deadline.insert((deadline, arrival_index), slot);
        self.digests.insert(request.digest());
        let size = WaitingSize::from_request(&request);
        self.account_sizes.entry(predecessor.0).or_default().add_size(size);
        self.total_size.add_size(size);
        self.slots.0[slot] = Some(WaitingRequest { arrival_index, deadline, request });
    }

    fn remove(&mut self, slot: u32) -> Arc<RequestPart> {
        let waiting = self.slots.0[slot].take().expect("an indexed waiting slot is vacant");
        let WaitingRequest { arrival_index, deadline, request } = waiting;
        let predecessor = get_predecessor(&request).expect("a waiting request has a predecessor");
        self.vacant_slots.push(slot);
        self.by_predecessor.remove(&(predecessor, arrival_index));
        self.by_deadline.remove(&(deadline, arrival_index));
        self.digests.remove(&request.digest());
        let size = WaitingSize::from_request(&request);
        self.total_size.subtract_size(size);
        let account_size = self.account_sizes.entry(predecessor.0).or_default();
        account_size.subtract_size(size);
        if account_size.byte_count == 0 {
            self.account_sizes.remove(&predecessor.0);
        }
        request
    }

    /// Moves the requests that `reached` releases to `ready`, by stream index and then by arrival.
    pub fn dequeue_successors(
        &mut self,
        (space, reached): Predecessor,
        ready: &mut VecDeque<Arc<RequestPart>>,
    ) {
        let first = match reached {
            Dependency::Number(_) => reached,
            Dependency::Stream { stream, .. } => Dependency::Stream { stream, index: 0 },
        };
        let successors = ((space, first), 0)..=((space, reached), u64::MAX);
        while !self.by_predecessor.is_empty()
            && let Some((_, &slot)) = self.by_predecessor.range(successors.clone()).next()
        {
            ready.push_back(self.remove(slot));
        }
    }

    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.find_earliest().map(|(deadline, _)| deadline)
    }

    /// Unlike `first_key_value`, `iter` does not read the root node that an emptied map retains.
    fn find_earliest(&self) -> Option<(Timestamp, u32)> {
        self.by_deadline.iter().next().map(|(&(deadline, _), &slot)| (deadline, slot))
    }

    pub fn pop_expired(&mut self, time: Timestamp) -> Option<Arc<RequestPart>> {
        let (deadline, slot) = self.find_earliest()?;
        (deadline <= time).then(|| self.remove(slot))
    }
}
