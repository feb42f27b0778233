//! Ends the attempts of gateways with a long timeout where the nodes refuse fences.
//!
//! A refusal without a fence waits for its own timeout, and at least `MIN_EXPIRY_WAIT`. It also
//! records a notice of that wait, which the nodes admit as a cancellation and which all waiting
//! refusals share. The shard skips each event of a gateway with a longer timeout that has not read
//! the notice, and one that reads it limits its earlier calls to `MIN_EXPIRY_WAIT`.

use super::dispatch::Dispatcher;
use super::environment::PendingResult;
use super::label::{CARRIER_ACTION, Label};
use super::queue::Call;
use crate::error::ApiResult;
use crate::values::{ReceiptId, Time};
use qcx_protocol::ShardId;
use qcx_protocol::event::Event;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The default request timeout.
pub const MIN_EXPIRY_WAIT: Duration = Duration::from_secs(10);
/// It is a part ID, so no release reports the notice as a request.
pub const NOTICE_ID: &str = "part expiry";
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
const NOTICE_LIFETIME: Duration = Duration::from_secs(3);
/// Covers the difference between the gateway's clock and the consensus time of an entry.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);

/// What an update says about the refusals that have no fence.
pub enum Notice {
    /// The update has a notice with this wait.
    Recorded(ReceiptId, Duration),
    /// The account entered the shard at this time. No earlier refusal could record a notice there.
    Entry(ShardId, Time),
}

#[derive(Default)]
pub struct ShardNotices {
    /// The last update with a notice whose wait does not exceed this gateway's.
    covering_index: u64,
    /// A call that arrived by this time lives for at most `MIN_EXPIRY_WAIT`.
    last_limited_arrival: Option<Instant>,
    /// When this gateway sent its last notice. Dropping the result would end its retries.
    submission: Option<(Instant, Vec<PendingResult>)>,
}

impl Dispatcher<'_> {
    pub fn get_expiry_wait(&self) -> Duration {
        self.environment.get_request_timeout().max(MIN_EXPIRY_WAIT)
    }

    /// Each step begins with it, so no event states the tag count of a notice that it ignores.
    pub fn apply_notices(&mut self) {
        for notice in std::mem::take(&mut self.state.queues.unapplied_notices) {
            let (now, own_wait) = (self.environment.read_clock(), self.get_expiry_wait());
            let (Notice::Recorded(ReceiptId { shard, .. }, _) | Notice::Entry(shard, _)) = notice;
            let notices = self.state.queues.notices.entry(shard).or_default();
            let arrival = match notice {
                Notice::Recorded(id, wait) => {
                    if wait <= own_wait {
                        notices.covering_index = id.feed_index;
                    }
                    (wait < own_wait).then_some(now)
                }
                Notice::Entry(_, time) => {
                    let age = jiff::Timestamp::now().duration_since(time.to_utc()).try_into();
                    now.checked_sub(MIN_EXPIRY_WAIT - MAX_CLOCK_DIFFERENCE)
                        .and_then(|arrival| arrival.checked_sub(age.unwrap_or_default()))
                }
            };
            notices.last_limited_arrival = notices.last_limited_arrival.max(arrival);
        }
    }

    /// Returns the time after which no event of `call` may execute in `shard`.
    pub fn compute_expiry(&self, shard: ShardId, call: &Call) -> Instant {
        let limit = call.received_at + MIN_EXPIRY_WAIT;
        let has_notice = || {
            let notices = self.state.queues.notices.get(&shard);
            notices.is_some_and(|notices| Some(call.received_at) <= notices.last_limited_arrival)
        };
        // Without streams, an event cannot depend on the absence of a notice.
        let is_limited = call.expires_at > limit
            && call.request.client_order_id.is_some()
            && (has_notice() || !self.environment.get_feed(shard).has_streams());
        if is_limited { limit } else { call.expires_at }
    }

    /// Returns the tag ID whose unread use must make the shard skip the event of `call`.
    pub fn find_notice_id(&self, shard: ShardId, call: &Call) -> Option<Arc<str>> {
        let is_long = self.compute_expiry(shard, call) > call.received_at + MIN_EXPIRY_WAIT;
        (is_long && call.request.client_order_id.is_some()).then(|| NOTICE_ID.into())
    }

    /// Returns whether `shard` has a notice after the update `feed_index`, and otherwise sends one.
    pub fn advance_notice(&mut self, shard: ShardId, feed_index: u64) -> ApiResult<bool> {
        let (environment, now) = (self.environment, self.environment.read_clock());
        let notices = self.state.queues.notices.entry(shard).or_default();
        let is_recorded = notices.covering_index > feed_index;
        let is_due =
            notices.submission.as_ref().is_none_or(|&(time, _)| now >= time + NOTICE_INTERVAL);
        if is_due && !is_recorded {
            let fingerprint = Some(self.get_expiry_wait().as_millis() as u64);
            let label = Label { fingerprint, ..Label::from_id(NOTICE_ID.into(), None) };
            let action = self.state.add_tag(shard, label, CARRIER_ACTION)?;
            let events = vec![Event::new(environment.allocate_number(), action)];
            let results = environment.submit_events(shard, events, now + NOTICE_LIFETIME, false);
            self.state.queues.notices.entry(shard).or_default().submission = Some((now, results));
        }
        Ok(is_recorded)
    }
}
