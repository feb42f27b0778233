//! A follower's subscriptions. Every source streams every batch, and the first copy counts, so a
//! slow or faulty source delays nothing.

use super::FollowerMessage;
use crate::history::WINDOW_RESPONSE_COUNT;
use crate::{Effect, Outbox, PeerMessage, ReplicaContext};
use bytes::Bytes;
use qcx_protocol::{GroupId, Height, OperatorId, Timestamp, WEAK_QUORUM};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A source's `Progress` counts for this long.
pub(super) const PROGRESS_LIFETIME: Duration = Duration::from_secs(1);
/// A subscription that has delivered nothing for this long is repeated, because messages get lost.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Follows an invalid batch, which limits the CPU time that a faulty source costs.
const SUSPENSION_DURATION: Duration = Duration::from_secs(10);
/// One response may cross this limit.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Default)]
struct Source {
    /// The height of its latest `Progress`, and when that arrived.
    progress: Option<(Height, Timestamp)>,
    /// The first height and the records of each response that waits for verification.
    responses: VecDeque<(Height, Vec<Bytes>)>,
    resubscribe_at: Timestamp,
    suspended_until: Timestamp,
}

pub(super) struct Sources {
    group: GroupId,
    sources: BTreeMap<OperatorId, Source>,
}

fn create_effect(group: GroupId, source: OperatorId, message: FollowerMessage) -> Effect {
    Effect::SendToPeer(group, source, PeerMessage::Follower(message))
}

impl Sources {
    pub fn new(context: &ReplicaContext) -> Self {
        let sources = context.list_peers().into_iter().map(|peer| (peer, Source::default()));
        Self { group: context.group, sources: sources.collect() }
    }

    /// Returns the height that each responsive source reports.
    pub fn list_heights(&self, now: Timestamp) -> impl Iterator<Item = (OperatorId, Height)> {
        self.sources.iter().filter_map(move |(&operator, source)| {
            let (height, received_at) = source.progress?;
            (now < received_at + PROGRESS_LIFETIME).then_some((operator, height))
        })
    }

    /// Returns the second highest reported height, which one liar cannot raise, or the only one.
    pub fn find_target_height(&self, now: Timestamp) -> Option<Height> {
        let mut heights = Vec::from_iter(self.list_heights(now).map(|(_, height)| height));
        heights.sort_unstable();
        heights.get(heights.len().saturating_sub(WEAK_QUORUM)).copied()
    }

    /// `next_height` is `None` while the follower needs no subscription.
    pub fn record_progress(
        &mut self,
        (operator, height): (OperatorId, Height),
        next_height: Option<Height>,
        now: Timestamp,
        outbox: &mut Outbox,
    ) {
        let Some(source) = self.sources.get_mut(&operator) else { return };
        source.progress = Some((height, now));
        if let Some(first_height) = next_height
            && source.responses.is_empty()
            && now >= source.resubscribe_at.max(source.suspended_until)
        {
            source.resubscribe_at = now + SUBSCRIPTION_TIMEOUT;
            let message = FollowerMessage::Subscribe { first_height };
            outbox.push(create_effect(self.group, operator, message));
        }
    }

    pub fn queue_response(
        &mut self,
        operator: OperatorId,
        first_height: Height,
        records: Vec<Bytes>,
        now: Timestamp,
    ) {
        let Some(source) = self.sources.get_mut(&operator) else { return };
        let queued_records = source.responses.iter().flat_map(|(_, records)| records);
        if now >= source.suspended_until
            && source.responses.len() < 2 * WINDOW_RESPONSE_COUNT
            && queued_records.map(Bytes::len).sum::<usize>() < MAX_QUEUED_BYTES
        {
            source.resubscribe_at = now + SUBSCRIPTION_TIMEOUT;
            source.responses.push_back((first_height, records));
        }
    }

    pub fn suspend_source(&mut self, operator: OperatorId, now: Timestamp) {
        let suspended_until = now + SUSPENSION_DURATION;
        self.sources.insert(operator, Source { suspended_until, ..Source::default() });
    }

    /// Returns the longest response's records from `next_height` on, and drops obsolete responses.
    pub fn take_records(
        &mut self,
        next_height: Height,
        outbox: &mut Outbox,
    ) -> Option<(OperatorId, Vec<Bytes>)> {
        let get_end = |(first_height, records): &(Height, Vec<Bytes>)| {
            first_height.saturating_add(records.len() as Height)
        };
        let group = self.group;
        let mut send_credit = |operator| {
            outbox.push(create_effect(group, operator, FollowerMessage::Credit { next_height }));
        };
        for (&operator, Source { responses, .. }) in &mut self.sources {
            while responses.pop_front_if(|response| get_end(response) <= next_height).is_some() {
                send_credit(operator);
            }
            // An earlier response is lost, so only a new subscription helps.
            if responses.front().is_some_and(|&(first_height, _)| first_height > next_height) {
                responses.clear();
            }
        }
        let (&operator, source) = (self.sources.iter_mut())
            .max_by_key(|(_, source)| source.responses.front().map(get_end))?;
        let (first_height, mut records) = source.responses.pop_front()?;
        send_credit(operator);
        Some((operator, records.split_off((next_height - first_height) as usize)))
    }
}
