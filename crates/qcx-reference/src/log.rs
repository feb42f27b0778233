//! A compact record of what clients sent and received. All times come from one clock, or from
//! clocks that differ by at most `CheckOptions::clock_tolerance`.

use foldhash::HashSet;
use qcx_protocol::event::{Authorizer, Event};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::AccountUpdate;
use qcx_protocol::query::ReadAnswer;
use qcx_protocol::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::marker::PhantomData;

/// Identifies one SDK client. Reads are monotonic per client.
pub type ClientId = u32;

/// Identifies an event within a shard.
pub type EventId = (AccountId, Authorizer, OrderNumber);

pub fn get_event_id(account: AccountId, event: &Event) -> EventId {
    (account, event.action.authorizer(), event.number)
}

/// Whether `sent` is `executed` with `bot`, that of any `Record::Bot` with its account and number.
pub fn is_recorded_as(sent: &Event, executed: &Event, bot: Option<u8>) -> bool {
    match sent.envelope.bot {
        Some(_) => bot == sent.envelope.bot && sent.executes_as(executed),
        None => {
            // The SDK adds a stream position, which the record omits.
            let is_streamed = sent.envelope.stream.is_some() && sent.executes_as(executed);
            (sent == executed || is_streamed)
                && (bot.is_none() || sent.action.authorizer() != Authorizer::Account)
        }
    }
}

/// Above every height of one group, and a power of ten so that reports are readable.
const HEIGHTS_PER_GROUP: Height = 100_000_000_000_000;

/// Returns what is added to the heights of `group`, so that a shard's heights increase across its moves.
pub(crate) fn get_height_offset(group: GroupId) -> Height {
    if group.is_added() { Height::from(group.0) * HEIGHTS_PER_GROUP } else { 0 }
}

/// Whether two results of `get_shard_height` are in one group.
pub(crate) fn are_in_same_group(left: Height, right: Height) -> bool {
    left / HEIGHTS_PER_GROUP == right / HEIGHTS_PER_GROUP
}

pub(crate) fn get_shard_height(header: &Header) -> Height {
    header.height + get_height_offset(header.group)
}

/// When an event was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendInterval {
    /// No replica had the event before this time.
    pub started_at: Timestamp,
    /// The event was on its way to every honest replica at this time. `None` exempts the event from
    /// the fair-order check, for example when a connection was down.
    pub completed_at: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SentEvent<E = Event> {
    pub interval: SendInterval,
    pub account: AccountId,
    pub event: E,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReceivedUpdate<U = AccountUpdate> {
    pub client: ClientId,
    pub received_at: Timestamp,
    pub height: Height,
    pub update: U,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CompletedRead {
    pub client: ClientId,
    pub started_at: Timestamp,
    pub completed_at: Timestamp,
    pub answer: ReadAnswer,
}

/// An append-only list of encoded `T` values. It grows in chunks, so an append never copies the list.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct EncodedList<T> {
    chunks: Vec<ByteBuf>,
    element: PhantomData<T>,
}

impl<T> Default for EncodedList<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), element: PhantomData }
    }
}

impl<T: DeserializeOwned> EncodedList<T> {
    const CHUNK_BYTES: usize = 32 * 1024;
    const CHUNK_HEADROOM_BYTES: usize = 512;

    /// `value` has the same encoding as a `T`.
    fn push(&mut self, value: &impl Serialize) {
        let fill_limit = Self::CHUNK_BYTES - Self::CHUNK_HEADROOM_BYTES;
        if self.chunks.last().is_none_or(|chunk| chunk.len() > fill_limit) {
            self.chunks.push(ByteBuf::with_capacity(Self::CHUNK_BYTES));
        }
        codec::encode_into(value, self.chunks.last_mut().expect("a chunk exists"));
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.chunks.iter().flat_map(|chunk| {
            let mut bytes = chunk.as_slice();
            std::iter::from_fn(move || {
                (!bytes.is_empty()).then(|| {
                    let (value, remainder) =
                        postcard::take_from_bytes(bytes).expect("the chunk holds encoded values");
                    bytes = remainder;
                    value
                })
            })
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardLog {
    pub sent_events: EncodedList<SentEvent>,
    pub updates: EncodedList<ReceivedUpdate>,
    pub reads: EncodedList<CompletedRead>,
    pub delayed_events: Vec<EventId>,
}

/// The record of any number of clients. Logs of different threads and machines can be merged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientLog {
    /// Indexed by `ShardId`.
    pub(crate) shards: Vec<ShardLog>,
    pub(crate) headers: HashSet<Header>,
    #[serde(skip)]
    latest_header: Option<Header>,
}

impl ClientLog {
    fn get_shard_mut(&mut self, shard: ShardId) -> &mut ShardLog {
        let index = usize::from(shard.0);
        if index >= self.shards.len() {
            self.shards.resize_with(index + 1, ShardLog::default);
        }
        &mut self.shards[index]
    }

    /// Records an authorized submission. A resubmission with equal content need not be recorded.
    pub fn record_send(
        &mut self,
        interval: SendInterval,
        shard: ShardId,
        account: AccountId,
        event: &Event,
    ) {
        self.get_shard_mut(shard).sent_events.push(&SentEvent { interval, account, event });
    }

    /// Exempts an event from the fair-order check, because a replica refused it or it expired.
    pub fn record_delay(&mut self, shard: ShardId, event: EventId) {
        self.get_shard_mut(shard).delayed_events.push(event);
    }

    /// Records an update whose receipt under `header` the client verified.
    pub fn record_update(
        &mut self,
        client: ClientId,
        received_at: Timestamp,
        header: &Header,
        update: &AccountUpdate,
    ) {
        self.record_header(header);
        let received =
            ReceivedUpdate { client, received_at, height: get_shard_height(header), update };
        self.get_shard_mut(update.shard).updates.push(&received);
    }

    /// Records a header that a quorum signed.
    pub fn record_header(&mut self, header: &Header) {
        if self.latest_header.as_ref() != Some(header) {
            self.latest_header = Some(*header);
            self.headers.insert(*header);
        }
    }

    /// Records a verified read.
    pub fn record_read(
        &mut self,
        client: ClientId,
        started_at: Timestamp,
        completed_at: Timestamp,
        answer: ReadAnswer,
    ) {
        let reads = &mut self.get_shard_mut(answer.read.shard).reads;
        reads.push(&CompletedRead { client, started_at, completed_at, answer });
    }

    pub fn merge(&mut self, other: Self) {
        self.headers.extend(other.headers);
        for (index, source) in other.shards.into_iter().enumerate() {
            let target = self.get_shard_mut(ShardId(index as u16));
            target.sent_events.chunks.extend(source.sent_events.chunks);
            target.updates.chunks.extend(source.updates.chunks);
            target.reads.chunks.extend(source.reads.chunks);
            target.delayed_events.extend(source.delayed_events);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::event::Action;
    use qcx_protocol::stream::StreamPosition;

    #[test]
    fn record_of_a_streamed_event_has_its_action_without_the_position() {
        let [executed, other] = [0, 1].map(|pair| {
            Event::new(OrderNumber(1), Action::CancelAll { pair: qcx_protocol::PairId(pair) })
        });
        let mut sent = executed.clone();
        sent.envelope.stream = Some(StreamPosition { stream: 1, index: 1, after: None });
        assert!(is_recorded_as(&sent, &executed, None));
        assert!(!is_recorded_as(&sent, &other, None));
    }
}
