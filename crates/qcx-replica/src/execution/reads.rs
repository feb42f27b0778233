//! Holds reads until the state satisfies them, then computes and signs their answers.
//!
//! An answer is computed right after the block that satisfies its read, so that replicas answer at
//! the same height. It is signed later, a few at a time, so that reads do not delay blocks.
//!
//! Connections share the work by weighted fair queueing: a satisfied read gets a virtual finish
//! time from its connection's backlog and its own size, and the earliest one is answered next.

use super::{ExecutionConfig, ExecutionInput, GroupState};
use crate::reply_window::ReplyWindows;
use crate::{Acknowledgement, ConnectionId, Effect, Outbox, ReplicaContext, ReplicaInput};
use foldhash::HashMap;
use qcx_protocol::funds::RECENT_TRANSFER_COUNT;
use qcx_protocol::message::{CallId, NodeMessage, RefusalCause};
use qcx_protocol::query::{AccountQuery, MAX_QUERY_ROWS, Query, Read, ReadAnswer};
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::signature::Statement;
use qcx_protocol::{Epoch, Height, ShardId, Timestamp, codec};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Frontends admit a `min_time` up to `MAX_REQUEST_LIFETIME` ahead.
const READ_TIMEOUT: Duration = MAX_REQUEST_LIFETIME.saturating_add(Duration::from_secs(2));
/// While unsigned answers exceed this size, satisfied reads wait and see a later state. This
/// bounds both memory and the time spent on queries between two blocks.
const MAX_UNSIGNED_BYTES: usize = 128 * 1024;
const MAX_SIGNATURES_PER_POLL: usize = 32;
/// Estimated nanoseconds to sign an answer, and to compute and encode one of its rows.
const ANSWER_COST: VirtualTime = 20_000;
const ROW_COST: VirtualTime = 100;
const ROWS_PER_ACCOUNT_SEARCH: u32 = 4;
/// Under the limits on waiting reads, this many keys of a query count as one more read.
const KEYS_PER_WAITING_READ: usize = 16;
/// A read behind this much work of its own connection is a background read. Its finish time is
/// raised by `BACKGROUND_OFFSET`, so it follows all others.
const MAX_FOREGROUND_COST: VirtualTime = 100_000_000;
const BACKGROUND_OFFSET: VirtualTime = 1 << 63;
/// Background reads leave most of `MAX_UNSIGNED_BYTES` to others, and wait while execution is behind.
const MAX_BACKGROUND_UNSIGNED_BYTES: usize = 16 * 1024;
const MAX_BACKGROUND_HEIGHT_LAG: Height = 4;

#[derive(Clone, Copy)]
pub struct Caller {
    pub connection: ConnectionId,
    pub call: CallId,
}

impl Caller {
    pub fn refuse_call(self, cause: RefusalCause, outbox: &mut Outbox) {
        let refusal = NodeMessage::CallRefused { call: self.call, cause };
        outbox.push(Effect::SendToClient(self.connection, refusal));
    }
}

/// Numbers reads in arrival order.
type ReadSerial = u64;
/// The estimated nanoseconds of work that a connection with a permanent backlog has received.
type VirtualTime = u64;

fn estimate_cost(query: &Query) -> VirtualTime {
    let row_count = match *query {
        Query::Depth { max_levels, .. } => 2 * max_levels.min(MAX_QUERY_ROWS),
        Query::BookOrders { max_count, .. }
        | Query::Account {
            query:
                AccountQuery::OpenOrders { max_count, .. }
                | AccountQuery::DetailedOrders { max_count, .. },
            ..
        } => max_count.min(MAX_QUERY_ROWS),
        Query::OwnerKeys { ref accounts, .. }
        | Query::AccountOwners(ref accounts)
        | Query::Registrations(ref accounts) => ROWS_PER_ACCOUNT_SEARCH * accounts.len() as u32,
        Query::FeedIndexes(ref readers) => ROWS_PER_ACCOUNT_SEARCH * readers.len() as u32,
        Query::Account { query: AccountQuery::Funds(ref transfers), .. } => {
            (2 * RECENT_TRANSFER_COUNT + transfers.len()) as u32
        }
        Query::Account { .. } | Query::Markets | Query::Catalog | Query::Controls => 0,
    };
    ANSWER_COST + u64::from(row_count) * ROW_COST
}

fn compute_weight(read: &Read) -> usize {
    1 + read.query.count_accounts() / KEYS_PER_WAITING_READ
}

#[derive(Default)]
struct ConnectionReads {
    serials: BTreeSet<ReadSerial>,
    weight: usize,
    last_finish_time: VirtualTime,
}

struct WaitingRead {
    caller: Caller,
    read: Read,
    timeout_at: Timestamp,
    /// Set when the read is satisfied.
    finish_time: VirtualTime,
}

struct UnsignedAnswer {
    caller: Caller,
    answer: Box<ReadAnswer>,
    encoding: Vec<u8>,
}

#[derive(Default)]
pub struct ReadQueue {
    /// Each read is also in exactly one of the next four sets.
    waiting: BTreeMap<ReadSerial, WaitingRead>,
    awaiting_height: BTreeSet<(Height, ReadSerial)>,
    awaiting_time: BTreeSet<(Timestamp, ReadSerial)>,
    satisfied: BTreeSet<(ShardId, VirtualTime, ReadSerial)>,
    /// Satisfied reads whose turn came while their connection's window was full.
    awaiting_window: BTreeSet<(ConnectionId, ReadSerial)>,
    windows: ReplyWindows,
    shard_counts: HashMap<ShardId, usize>,
    has_answerable_reads: bool,
    next_serial: ReadSerial,
    virtual_time: VirtualTime,
    /// No entry is empty.
    connections: HashMap<ConnectionId, ConnectionReads>,
    connections_by_weight: BTreeSet<(usize, ConnectionId)>,
    total_weight: usize,
    unsigned: VecDeque<UnsignedAnswer>,
    unsigned_byte_count: usize,
}

impl ReadQueue {
    pub fn waiting_count(&self) -> usize {
        self.waiting.len()
    }

    pub fn has_waiting_reads(&self, shard: ShardId) -> bool {
        self.shard_counts.get(&shard).is_some_and(|&count| count > 0)
    }

    /// In a full queue, the read displaces the newest ones of the connection that has the most.
    pub fn add_read(
        &mut self,
        caller: Caller,
        read: Read,
        config: &ExecutionConfig,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> Result<(), RefusalCause> {
        let weight = compute_weight(&read);
        let connection_weight =
            weight + self.connections.get(&caller.connection).map_or(0, |reads| reads.weight);
        if connection_weight > config.max_waiting_reads_per_connection {
            return Err(RefusalCause::Overloaded);
        }
        while self.total_weight + weight > config.max_waiting_reads {
            let largest =
                self.connections_by_weight.last().filter(|(other, _)| *other > connection_weight);
            let serial = largest.and_then(|&(_, connection)| self.find_newest_read(connection));
            let displaced = self.remove_read(serial.ok_or(RefusalCause::Overloaded)?);
            displaced.caller.refuse_call(RefusalCause::Overloaded, outbox);
        }
        let serial = self.next_serial;
        self.update_connection(caller.connection, |reads| {
            reads.serials.insert(serial);
            reads.weight += weight;
        });
        *self.shard_counts.entry(read.shard).or_default() += 1;
        self.awaiting_height.insert((read.min_height, serial));
        let timeout_at = now + READ_TIMEOUT;
        self.waiting.insert(serial, WaitingRead { caller, read, timeout_at, finish_time: 0 });
        self.next_serial += 1;
        Ok(())
    }

    fn find_newest_read(&self, connection: ConnectionId) -> Option<ReadSerial> {
        self.connections.get(&connection)?.serials.last().copied()
    }

    fn update_connection(
        &mut self,
        connection: ConnectionId,
        update_reads: impl FnOnce(&mut ConnectionReads),
    ) {
        let reads = self.connections.entry(connection).or_default();
        self.connections_by_weight.remove(&(reads.weight, connection));
        self.total_weight -= reads.weight;
        update_reads(reads);
        self.total_weight += reads.weight;
        if reads.serials.is_empty() {
            self.connections.remove(&connection);
        } else {
            self.connections_by_weight.insert((reads.weight, connection));
        }
    }

    pub fn open_window(&mut self, acknowledgement: &Acknowledgement) {
        self.windows.apply_acknowledgement(acknowledgement);
        self.resume_next_read(acknowledgement.connection);
    }

    /// Each answer resumes one more read, so the cost of an acknowledgement is constant.
    fn resume_next_read(&mut self, connection: ConnectionId) {
        let range = (connection, 0)..=(connection, ReadSerial::MAX);
        if let Some((_, serial)) = self.awaiting_window.extract_if(range, |_| true).next() {
            let waiting = &self.waiting[&serial];
            self.satisfied.insert((waiting.read.shard, waiting.finish_time, serial));
        }
    }

    /// Drops the waiting reads and the unsigned answers of a closed connection.
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.windows.remove_connection(connection);
        self.unsigned.retain(|unsigned| unsigned.caller.connection != connection);
        self.unsigned_byte_count =
            self.unsigned.iter().map(|unsigned| unsigned.encoding.len()).sum();
        while let Some(serial) = self.find_newest_read(connection) {
            self.remove_read(serial);
        }
    }

    fn remove_read(&mut self, serial: ReadSerial) -> WaitingRead {
        let waiting = self.waiting.remove(&serial).expect("serial belongs to a waiting read");
        self.awaiting_height.remove(&(waiting.read.min_height, serial));
        self.awaiting_time.remove(&(waiting.read.min_time, serial));
        self.awaiting_window.remove(&(waiting.caller.connection, serial));
        if self.satisfied.remove(&(waiting.read.shard, waiting.finish_time, serial)) {
            self.resume_next_read(waiting.caller.connection);
        }
        *self.shard_counts.entry(waiting.read.shard).or_default() -= 1;
        self.update_connection(waiting.caller.connection, |reads| {
            reads.serials.remove(&serial);
            reads.weight -= compute_weight(&waiting.read);
        });
        waiting
    }

    fn schedule_satisfied_reads(&mut self, state: &GroupState) {
        let (height, time) = (state.height(), state.time());
        for (_, serial) in self.awaiting_height.extract_if(..=(height, u64::MAX), |_| true) {
            self.awaiting_time.insert((self.waiting[&serial].read.min_time, serial));
        }
        for (_, serial) in self.awaiting_time.extract_if(..=(time, u64::MAX), |_| true) {
            let waiting = self.waiting.get_mut(&serial).expect("serial belongs to a waiting read");
            let reads =
                self.connections.get_mut(&waiting.caller.connection).expect("it has a read");
            waiting.finish_time =
                reads.last_finish_time.max(self.virtual_time) + estimate_cost(&waiting.read.query);
            reads.last_finish_time = waiting.finish_time;
            if waiting.finish_time > self.virtual_time + MAX_FOREGROUND_COST {
                waiting.finish_time += BACKGROUND_OFFSET;
            }
            self.satisfied.insert((waiting.read.shard, waiting.finish_time, serial));
        }
    }

    /// Returns the satisfied read that finishes first, among those whose shard is not executing.
    fn find_next_read(&self, state: &GroupState) -> Option<ReadSerial> {
        let first_reads = std::iter::successors(self.satisfied.first(), |&&(shard, ..)| {
            self.satisfied.range((shard, VirtualTime::MAX, ReadSerial::MAX)..).next()
        });
        first_reads
            .filter(|&&(shard, ..)| !state.hosts_shard(shard) || state.find_engine(shard).is_some())
            .min_by_key(|&&(_, finish_time, serial)| (finish_time, serial))
            .map(|&(.., serial)| serial)
    }

    /// Computes the answers to the reads that `state` satisfies.
    pub fn compute_answers(
        &mut self,
        state: &GroupState,
        committed_height: Height,
        epoch: Epoch,
        outbox: &mut Outbox,
    ) {
        let (height, time) = (state.height(), state.time());
        self.schedule_satisfied_reads(state);
        self.has_answerable_reads = false;
        while let Some(serial) = self.find_next_read(state) {
            let WaitingRead { caller, read, finish_time, .. } = &self.waiting[&serial];
            if self.windows.is_full(caller.connection) {
                self.satisfied.remove(&(read.shard, *finish_time, serial));
                self.awaiting_window.insert((caller.connection, serial));
                continue;
            }
            let is_background = self.waiting[&serial].finish_time >= BACKGROUND_OFFSET;
            if is_background && committed_height > height + MAX_BACKGROUND_HEIGHT_LAG {
                break;
            }
            let max_bytes =
                if is_background { MAX_BACKGROUND_UNSIGNED_BYTES } else { MAX_UNSIGNED_BYTES };
            if self.unsigned_byte_count >= max_bytes {
                self.has_answerable_reads = true;
                break;
            }
            let connection_count = self.connections.len() as u64;
            let WaitingRead { caller, read, finish_time, .. } = self.remove_read(serial);
            let cost = estimate_cost(&read.query);
            self.virtual_time = (self.virtual_time + cost.div_ceil(connection_count))
                .max(finish_time % BACKGROUND_OFFSET - cost);
            // A frozen state is stale, and would report as unused what its next group executed.
            let Some(engine) = state.find_engine(read.shard).filter(|engine| !engine.is_frozen())
            else {
                caller.refuse_call(RefusalCause::UnknownShard, outbox);
                continue;
            };
            let (sequence, result) = (engine.sequence(), engine.answer_query_at(&read.query, time));
            let answer = Box::new(ReadAnswer { epoch, read, height, time, sequence, result });
            let encoding = codec::encode(&answer);
            self.unsigned_byte_count += encoding.len();
            self.unsigned.push_back(UnsignedAnswer { caller, answer, encoding });
        }
    }

    /// Signs and sends the oldest answers, and returns their number.
    pub fn send_answers(&mut self, context: &ReplicaContext, outbox: &mut Outbox) -> usize {
        let answer_count = self.unsigned.len().min(MAX_SIGNATURES_PER_POLL);
        for UnsignedAnswer { caller, answer, encoding } in self.unsigned.drain(..answer_count) {
            self.unsigned_byte_count -= encoding.len();
            let cluster_id = &context.cluster_id;
            let signature =
                context.signing_key.sign_bytes(ReadAnswer::DOMAIN, cluster_id, &encoding);
            let reply = NodeMessage::ReadReply { call: caller.call, answer, signature };
            outbox.push(Effect::SendToClient(caller.connection, reply));
            let create_input = |written| ReplicaInput::Execution(ExecutionInput::Written(written));
            let (connection, byte_count) = (caller.connection, encoding.len());
            self.windows.record_reply(connection, byte_count, context.group, create_input, outbox);
        }
        answer_count
    }

    /// Refuses the reads whose timeout is at or before `time`.
    pub fn expire_reads(&mut self, time: Timestamp, outbox: &mut Outbox) {
        while let Some((&serial, waiting)) = self.waiting.first_key_value()
            && waiting.timeout_at <= time
        {
            self.remove_read(serial).caller.refuse_call(RefusalCause::Unavailable, outbox);
        }
    }

    /// Returns the earliest consensus time for which a read is waiting.
    pub fn get_consensus_deadline(&self) -> Option<Timestamp> {
        self.awaiting_time.first().map(|&(min_time, _)| min_time)
    }

    /// Returns the local time at which the queue next has work.
    pub fn get_poll_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        if self.unsigned.is_empty() && !self.has_answerable_reads {
            self.waiting.first_key_value().map(|(_, waiting)| waiting.timeout_at)
        } else {
            Some(now)
        }
    }
}
