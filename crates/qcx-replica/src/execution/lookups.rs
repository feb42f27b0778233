//! Checks that a lookup's key may read what it asks for, and forwards the lookup to history.

use super::GroupState;
use super::reads::Caller;
use crate::history::LookupInput;
use crate::{ConnectionId, Effect, Outbox, ReplicaInput};
use qcx_engine::ShardEngine;
use qcx_protocol::message::{FeedRange, Lookup, MAX_FEED_RANGES, NodeMessage, RefusalCause};
use qcx_protocol::{GroupId, ShardId};
use std::collections::BTreeMap;

/// A lookup waits for one job only, so the limit is reached only behind a very long one.
const MAX_WAITING_PER_SHARD: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LookupOrigin {
    Client,
    /// It has authorized the lookup against the current keys, which a frozen shard lacks.
    Destination,
}

struct WaitingLookup {
    caller: Caller,
    lookup: Lookup,
    /// The ranges of a `Lookup::Feeds` move here until they are checked.
    unchecked_ranges: Vec<FeedRange>,
    origin: LookupOrigin,
    /// Whether the shard of a checked range lacks its last updates, because its move was lost.
    has_lost_range: bool,
}

enum Decision {
    Forward,
    /// The number is unused, or the lookup starts after the last update of its feed, as a poll does.
    AnswerEmpty,
    Refuse(RefusalCause),
    /// A job owns the engine of this shard.
    WaitFor(ShardId),
}

pub struct LookupAuthorizer {
    group: GroupId,
    waiting: BTreeMap<ShardId, Vec<WaitingLookup>>,
}

impl LookupAuthorizer {
    pub fn new(group: GroupId) -> Self {
        Self { group, waiting: BTreeMap::new() }
    }

    pub fn add_lookup(
        &mut self,
        caller: Caller,
        mut lookup: Lookup,
        origin: LookupOrigin,
        state: &GroupState,
        outbox: &mut Outbox,
    ) {
        let mut unchecked_ranges = match &mut lookup {
            Lookup::Feeds(ranges) => std::mem::take(ranges),
            _ => Vec::new(),
        };
        unchecked_ranges.truncate(MAX_FEED_RANGES);
        self.process_lookup(
            WaitingLookup { caller, lookup, unchecked_ranges, origin, has_lost_range: false },
            state,
            outbox,
        );
    }

    pub fn remove_connection(&mut self, connection: ConnectionId, outbox: &mut Outbox) {
        for lookups in self.waiting.values_mut() {
            lookups.retain(|waiting| waiting.caller.connection != connection);
        }
        let input = ReplicaInput::Lookup(LookupInput::Disconnected(connection));
        outbox.push(Effect::Deliver(self.group, input));
    }

    /// Continues the lookups whose engines have returned from their jobs.
    pub fn resume_lookups(&mut self, state: &GroupState, outbox: &mut Outbox) {
        let ready =
            self.waiting.extract_if(.., |&shard, _| state.find_latest_engine(shard).is_some());
        for waiting in Vec::from_iter(ready.flat_map(|(_, lookups)| lookups)) {
            self.process_lookup(waiting, state, outbox);
        }
    }

    fn process_lookup(
        &mut self,
        mut waiting: WaitingLookup,
        state: &GroupState,
        outbox: &mut Outbox,
    ) {
        let caller @ Caller { connection, call } = waiting.caller;
        match waiting.authorize_lookup(state) {
            Decision::Forward => {
                let (lookup, executed_height) = (waiting.lookup, state.height());
                let input = if is_state_ahead(&lookup, state) {
                    LookupInput::UnpublishedLookup { connection, call, lookup, executed_height }
                } else {
                    LookupInput::Lookup { connection, call, lookup, executed_height }
                };
                outbox.push(Effect::Deliver(self.group, ReplicaInput::Lookup(input)));
            }
            Decision::AnswerEmpty => {
                let reply = NodeMessage::LookupReply { call, batches: Vec::new() };
                outbox.push(Effect::SendToClient(connection, reply));
            }
            Decision::Refuse(cause) => caller.refuse_call(cause, outbox),
            Decision::WaitFor(shard) => match self.waiting.entry(shard).or_default() {
                lookups if lookups.len() < MAX_WAITING_PER_SHARD => lookups.push(waiting),
                _ => caller.refuse_call(RefusalCause::Overloaded, outbox),
            },
        }
    }
}

impl WaitingLookup {
    fn authorize_lookup(&mut self, state: &GroupState) -> Decision {
        let shard = match &mut self.lookup {
            Lookup::Outcome { shard, .. }
            | Lookup::AccountFeed { shard, .. }
            | Lookup::MarketFeed { shard, .. } => *shard,
            Lookup::Feeds(ranges) => {
                self.unchecked_ranges.retain(|&range| {
                    let engine = state.find_latest_engine(range.shard);
                    ranges.extend(
                        engine.and_then(|engine| restrict_range(range, engine, self.origin)),
                    );
                    self.has_lost_range |= self.origin == LookupOrigin::Destination
                        && engine.is_some_and(ShardEngine::has_lost_move);
                    engine.is_none() && state.hosts_shard(range.shard)
                });
                return match self.unchecked_ranges.first() {
                    Some(range) => Decision::WaitFor(range.shard),
                    None if ranges.is_empty() && self.has_lost_range => {
                        Decision::Refuse(RefusalCause::Pruned)
                    }
                    None if ranges.is_empty() => Decision::AnswerEmpty,
                    None => Decision::Forward,
                };
            }
        };
        match state.find_latest_engine(shard) {
            Some(engine) => authorize_in_shard(&self.lookup, engine, self.origin),
            None if state.hosts_shard(shard) => Decision::WaitFor(shard),
            None => Decision::Refuse(RefusalCause::UnknownShard),
        }
    }
}

/// A client asks for each feed by itself before it takes one of several for pruned.
fn is_state_ahead(lookup: &Lookup, state: &GroupState) -> bool {
    let shard = match lookup {
        Lookup::Outcome { shard, .. }
        | Lookup::AccountFeed { shard, .. }
        | Lookup::MarketFeed { shard, .. } => *shard,
        Lookup::Feeds(ranges) if ranges.len() == 1 => ranges[0].shard,
        Lookup::Feeds(_) => return false,
    };
    state.find_engine(shard).is_none()
}

fn authorize_in_shard(lookup: &Lookup, engine: &ShardEngine, origin: LookupOrigin) -> Decision {
    if engine.is_frozen() != (origin == LookupOrigin::Destination) {
        return Decision::Refuse(RefusalCause::UnknownShard);
    }
    let (is_authorized, is_past_end) = match *lookup {
        Lookup::Outcome { account, key, authorizer, number, .. } => {
            let is_unused = engine.is_number_unused(account, authorizer, number);
            (engine.can_read_outcome(account, &key, authorizer), is_unused)
        }
        Lookup::AccountFeed { account, key, first_index, .. } => {
            (engine.can_read(account, &key), first_index > engine.get_feed_index(Some(account)))
        }
        Lookup::MarketFeed { first_index, .. } => (true, first_index > engine.get_feed_index(None)),
        Lookup::Feeds(_) => (false, false),
    };
    match (is_authorized || engine.is_frozen(), is_past_end) {
        (false, _) => Decision::Refuse(RefusalCause::Unauthorized),
        // The added group forwards only what precedes the move.
        (true, true) if engine.has_lost_move() => Decision::Refuse(RefusalCause::Pruned),
        (true, true) => Decision::AnswerEmpty,
        (true, false) => Decision::Forward,
    }
}

/// Reduces `range` to the readable updates that exist.
fn restrict_range(
    range: FeedRange,
    engine: &ShardEngine,
    origin: LookupOrigin,
) -> Option<FeedRange> {
    let account = range.reader.map(|reader| reader.account);
    let last_index = engine.get_feed_index(account).min(range.last_index);
    let is_readable = match origin {
        LookupOrigin::Client => {
            !engine.is_frozen()
                && range.reader.is_none_or(|reader| engine.can_read(reader.account, &reader.key))
        }
        LookupOrigin::Destination => engine.is_frozen(),
    };
    (is_readable && range.first_index.max(1) <= last_index)
        .then_some(FeedRange { last_index, ..range })
}
