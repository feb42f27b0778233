//! Decides when, and how many times, a message between two nodes arrives.

use crate::NodeIndex;
use qcx_protocol::OPERATOR_COUNT;
use qcx_replica::stage::Lane;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_NODE_COUNT: usize = 3 * OPERATOR_COUNT;

#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkConditions {
    pub min_delay: Duration,
    pub max_jitter: Duration,
    /// Limits each direction of each connection. Its queue is unbounded.
    pub bytes_per_second: Option<u32>,
    /// The chance that a frame, and so its stream, waits 1.25 round trips for a TCP retransmission.
    pub retransmission_probability: f64,
    /// This and the next two fields apply between nodes. Client connections are reliable streams.
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    pub is_reordering: bool,
}

impl NetworkConditions {
    pub fn with_delay(min_delay: Duration) -> Self {
        Self { min_delay, max_jitter: min_delay / 2, ..Self::default() }
    }
}

/// What a blocked link does with messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkFailure {
    #[default]
    Drop,
    /// Drops them, and the transport reports the disconnect and the reconnect.
    Disconnect,
    /// Delivers them when the partition ends, as TCP does.
    Buffer,
}

/// The directed links in both directions between two sets of nodes.
pub fn list_links_between(left: &[NodeIndex], right: &[NodeIndex]) -> Vec<(NodeIndex, NodeIndex)> {
    let pairs = left.iter().flat_map(|&first| right.iter().map(move |&second| (first, second)));
    pairs.flat_map(|(first, second)| [(first, second), (second, first)]).collect()
}

/// One direction of a connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stream {
    transmitted_at: Duration,
    pub last_arrival: Duration,
}

impl Stream {
    /// Returns when the frame's last byte leaves, after the frames that were queued before it.
    pub fn queue_frame(
        &mut self,
        frame: &[u8],
        now: Duration,
        conditions: NetworkConditions,
    ) -> Duration {
        let Some(rate) = conditions.bytes_per_second else { return now };
        self.transmitted_at =
            self.transmitted_at.max(now) + Duration::from_secs(frame.len() as u64) / rate;
        self.transmitted_at
    }

    /// Delays `arrival` until the earlier frames have arrived.
    pub fn order_arrival(&mut self, arrival: Duration) -> Duration {
        self.last_arrival = arrival.max(self.last_arrival);
        self.last_arrival
    }
}

#[derive(Clone, Copy, Default)]
struct Link {
    blocked_until: Duration,
    failure: LinkFailure,
    /// Indexed by `Lane`.
    streams: [Stream; 2],
}

/// The enum tags of a peer message's stage and variant: the first two bytes of its frame.
type MessageKind = [u8; 2];

#[derive(Default)]
struct KindFilter {
    drop_probability: f64,
    end: Duration,
    is_dropped: BTreeMap<(NodeIndex, NodeIndex, MessageKind), bool>,
}

#[derive(Default)]
pub(crate) struct Network {
    stable: NetworkConditions,
    degraded: NetworkConditions,
    degraded_until: Duration,
    links: [[Link; MAX_NODE_COUNT]; MAX_NODE_COUNT],
    kind_filter: KindFilter,
    pub extra_peer_delay: Duration,
}

impl Network {
    pub fn new(stable: NetworkConditions) -> Self {
        Self { stable, ..Self::default() }
    }

    pub fn degrade_until(&mut self, conditions: NetworkConditions, end: Duration) {
        (self.degraded, self.degraded_until) = (conditions, end);
    }

    pub fn block_link(
        &mut self,
        (sender, recipient): (NodeIndex, NodeIndex),
        failure: LinkFailure,
        end: Duration,
    ) {
        let link = &mut self.links[sender][recipient];
        (link.blocked_until, link.failure) = (end, failure);
    }

    pub fn drop_kinds_until(&mut self, drop_probability: f64, end: Duration) {
        self.kind_filter = KindFilter { drop_probability, end, is_dropped: BTreeMap::new() };
    }

    pub fn clear_faults(&mut self) {
        self.kind_filter = KindFilter::default();
        self.degraded_until = Duration::ZERO;
        self.extra_peer_delay = Duration::ZERO;
        for link in self.links.as_flattened_mut() {
            link.blocked_until = Duration::ZERO;
        }
    }

    pub fn get_conditions(&self, now: Duration) -> NetworkConditions {
        if now < self.degraded_until { self.degraded } else { self.stable }
    }

    /// A degraded network delays no message beyond the end of the degradation.
    pub fn draw_arrival(&self, sent_at: Duration, rng: &mut ChaCha8Rng) -> Duration {
        let mut draw_delay = |conditions: NetworkConditions| {
            let probability = conditions.retransmission_probability;
            let is_retransmitted = probability > 0.0 && rng.random_bool(probability);
            conditions.min_delay
                + conditions.min_delay * 5 / 2 * u32::from(is_retransmitted)
                + conditions.max_jitter.mul_f64(rng.random())
        };
        let latest = sent_at.max(self.degraded_until) + draw_delay(self.stable);
        if sent_at < self.degraded_until {
            latest.min(sent_at + draw_delay(self.degraded))
        } else {
            latest
        }
    }

    /// The arrival time of each copy of a message.
    pub fn route_message(
        &mut self,
        (sender, recipient): (NodeIndex, NodeIndex),
        lane: Lane,
        frame: &[u8],
        now: Duration,
        rng: &mut ChaCha8Rng,
    ) -> Vec<Duration> {
        let (link, conditions) = (self.links[sender][recipient], self.get_conditions(now));
        let is_dropped = now < link.blocked_until && link.failure != LinkFailure::Buffer;
        let filter = &mut self.kind_filter;
        let is_filtered = now < filter.end
            && *(filter.is_dropped.entry((sender, recipient, [frame[0], frame[1]])))
                .or_insert_with(|| rng.random_bool(filter.drop_probability));
        if is_dropped || is_filtered || rng.random_bool(conditions.loss_probability) {
            return Vec::new();
        }
        let copy_count = 1 + usize::from(rng.random_bool(conditions.duplicate_probability));
        let lane_index = lane.select_for_size(frame.len()) as usize;
        let stream = &mut self.links[sender][recipient].streams[lane_index];
        let sent_at = stream.queue_frame(frame, now.max(link.blocked_until), conditions);
        let draw_copy = |_| {
            let arrival = self.draw_arrival(sent_at, rng) + self.extra_peer_delay;
            let ordered = self.links[sender][recipient].streams[lane_index].order_arrival(arrival);
            if conditions.is_reordering { arrival } else { ordered }
        };
        (0..copy_count).map(draw_copy).collect()
    }
}
