//! Holds reads until the state satisfies them, then computes and signs their answers.
//!
//! An answer is computed right after the block that satisfies its read, so that replicas answer at
//! the same height. It is signed later, a few at a time, so that reads do not delay blocks.

use super::{ExecutionConfig, GroupState};
use crate::{ConnectionId, Effect, Outbox, ReplicaContext};
use foldhash::HashMap;
use qcx_protocol::message::{CallId, NodeMessage, RefusalCause};
use qcx_protocol::query::{Read, ReadAnswer};
use qcx_protocol::request::MAX_REQUEST_LIFETIME;
use qcx_protocol::signature::Statement;
use qcx_protocol::{Epoch, Height, ShardId, Timestamp, codec};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Frontends admit a `min_time` up to `MAX_REQUEST_LIFETIME` ahead.
const READ_TIMEOUT: Duration = MAX_REQUEST_LIFETIME.saturating_add(Duration::from_secs(2));
/// While unsigned answers exceed this size, satisfied reads wait and see a later state. This
/// bounds both memory and the time spent on queries between two blocks.
const MAX_UNSIGNED_BYTES: usize = 128 * 1024;
const MAX_SIGNATURES_PER_POLL: usize = 32;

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

struct WaitingRead {
    caller: Caller,
    read: Read,
    timeout_at: Timestamp,
}

struct UnsignedAnswer {
    caller: Caller,
    answer: Box<ReadAnswer>,
    encoding: Vec<u8>,
}

#[derive(Default)]
pub struct ReadQueue {
    /// Each read is also in exactly one of the next three sets.
    waiting: BTreeMap<ReadSerial, WaitingRead>,
    awaiting_height: BTreeSet<(Height, ReadSerial)>,
    awaiting_time: BTreeSet<(Timestamp, ReadSerial)>,
    satisfied: BTreeSet<(ShardId, ReadSerial)>,
    shard_counts: HashMap<ShardId, usize>,
    has_answerable_reads: bool,
    next_serial: ReadSerial,
    waiting_counts: HashMap<ConnectionId, usize>,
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

    pub fn add_read(
        &mut self,
        caller: Caller,
        read: Read,
        config: &ExecutionConfig,
        now: Timestamp,
    ) -> Result<(), RefusalCause> {
        let connection_count = self.waiting_counts.get(&caller.connection).copied().unwrap_or(0);
        if self.waiting.len() >= config.max_waiting_reads
            || connection_count >= config.max_waiting_reads_per_connection
        {
            return Err(RefusalCause::Overloaded);
        }
        self.waiting_counts.insert(caller.connection, connection_count + 1);
        *self.shard_counts.entry(read.shard).or_default() += 1;
        self.awaiting_height.insert((read.min_height, self.next_serial));
        let timeout_at = now + READ_TIMEOUT;
        self.waiting.insert(self.next_serial, WaitingRead { caller, read, timeout_at });
        self.next_serial += 1;
        Ok(())
    }

    fn remove_read(&mut self, serial: ReadSerial) -> WaitingRead {
        let waiting = self.waiting.remove(&serial).expect("serial belongs to a waiting read");
        self.awaiting_height.remove(&(waiting.read.min_height, serial));
        self.awaiting_time.remove(&(waiting.read.min_time, serial));
        self.satisfied.remove(&(waiting.read.shard, serial));
        *self.shard_counts.entry(waiting.read.shard).or_default() -= 1;
        if let Entry::Occupied(mut entry) = self.waiting_counts.entry(waiting.caller.connection) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        waiting
    }

    /// Computes the answers to the reads that `state` satisfies.
    pub fn compute_answers(&mut self, state: &GroupState, epoch: Epoch, outbox: &mut Outbox) {
        let (height, time) = (state.height(), state.time());
        for (_, serial) in self.awaiting_height.extract_if(..=(height, u64::MAX), |_| true) {
            self.awaiting_time.insert((self.waiting[&serial].read.min_time, serial));
        }
        let satisfied = self.awaiting_time.extract_if(..=(time, u64::MAX), |_| true);
        self.satisfied
            .extend(satisfied.map(|(_, serial)| (self.waiting[&serial].read.shard, serial)));
        let mut start = (ShardId(0), 0);
        self.has_answerable_reads = false;
        while let Some(&(shard, serial)) = self.satisfied.range(start..).next() {
            if state.hosts_shard(shard) && state.find_engine(shard).is_none() {
                start = (shard, ReadSerial::MAX);
                continue;
            }
            if self.unsigned_byte_count >= MAX_UNSIGNED_BYTES {
                self.has_answerable_reads = true;
                break;
            }
            let WaitingRead { caller, read, .. } = self.remove_read(serial);
            let Some(engine) = state.find_engine(read.shard) else {
                caller.refuse_call(RefusalCause::UnknownShard, outbox);
                continue;
            };
            let (sequence, result) = (engine.sequence(), engine.answer_query(&read.query));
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
