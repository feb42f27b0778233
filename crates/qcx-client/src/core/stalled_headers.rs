//! Paces the lookups for headers that have only two signatures.
//!
//! The reply for any one event or update of a header carries the certificate, which makes all its
//! buffered leaves final. That helps if the third signature is withheld. If it is only late, no node
//! has the certificate, and each lookup delays the node that is to sign.

use super::ClientCore;
use super::types::{EventId, FeedId};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::Leaf;
use qcx_protocol::{GroupId, Height, Timestamp};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A header gets one more lookup after this time, because the nodes may refuse an earlier one's key.
const HEADER_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Between the lookups for all headers of a group, until one has brought a missing certificate.
const GROUP_PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// Something that a header has executed, and that a lookup can fetch.
#[derive(Clone, Copy)]
enum Probe {
    Outcome(EventId),
    Update(FeedId, u64),
}

struct StalledHeader {
    /// `None` once the header has a certificate.
    height: Option<Height>,
    waiting_probes: VecDeque<Probe>,
    /// Those with a lookup.
    started_probes: Vec<Probe>,
    /// How many lookups started when all earlier ones had last ended. Probes remain then only if
    /// their leaves were evicted, or if those lookups failed.
    window_size: usize,
    next_probe_at: Timestamp,
}

#[derive(Default)]
struct StalledGroup {
    headers: Vec<StalledHeader>,
    /// Whether the latest certificate of a stalled header came from a lookup.
    is_history_ahead: bool,
    next_probe_at: Timestamp,
}

#[derive(Default)]
pub(super) struct StalledHeaders(BTreeMap<GroupId, StalledGroup>);

impl StalledHeaders {
    pub fn is_empty(&self) -> bool {
        self.0.values().all(|group| group.headers.is_empty())
    }

    pub fn record_certificate(&mut self, header: &Header, is_from_history: bool) {
        if let Some(group) = self.0.get_mut(&header.group)
            && let Some(stalled) =
                group.headers.iter_mut().find(|stalled| stalled.height == Some(header.height))
        {
            stalled.height = None;
            group.is_history_ahead = is_from_history;
        }
    }
}

impl ClientCore {
    /// Ends the retries of the events in `leaves`. The first lookups are for different leaves.
    pub(super) fn add_stalled_header(&mut self, header: &Header, leaves: &[Leaf]) {
        let (mut waiting_probes, mut later_probes) = (VecDeque::new(), Vec::new());
        for leaf in leaves {
            let (feed, index) = match leaf {
                Leaf::Account(update) => {
                    let mut events = self.on_stalled_records(update);
                    waiting_probes.extend(events.pop().map(Probe::Outcome));
                    later_probes.extend(events.into_iter().map(Probe::Outcome));
                    (FeedId::Account(update.shard, update.account), update.feed_index)
                }
                Leaf::Market(update) => (FeedId::Market(update.shard), Some(update.feed_index)),
            };
            later_probes.extend(index.map(|index| Probe::Update(feed, index)));
        }
        waiting_probes.extend(later_probes);
        self.stalled_headers.0.entry(header.group).or_default().headers.push(StalledHeader {
            height: Some(header.height),
            waiting_probes,
            started_probes: Vec::new(),
            window_size: 1,
            next_probe_at: self.context.now,
        });
    }

    pub(super) fn probe_stalled_headers(&mut self) {
        let (now, mut groups) = (self.context.now, std::mem::take(&mut self.stalled_headers));
        for group in groups.0.values_mut() {
            group.headers.sort_by_key(|header| header.next_probe_at);
            group.headers.retain_mut(|header| {
                let has_turn = group.is_history_ahead || group.next_probe_at <= now;
                let mut probe_count = usize::from(has_turn && header.next_probe_at <= now);
                let had_probes = !header.started_probes.is_empty();
                header.started_probes.retain(|&probe| self.is_probe_pending(probe));
                if header.started_probes.is_empty() && (had_probes || header.height.is_none()) {
                    header.window_size = header.window_size.saturating_mul(4);
                    probe_count = header.window_size;
                }
                while probe_count > 0
                    && let Some(probe) = header.waiting_probes.pop_front()
                {
                    if self.start_probe(probe) {
                        probe_count -= 1;
                        header.started_probes.push(probe);
                        header.next_probe_at = now + HEADER_PROBE_INTERVAL;
                        group.next_probe_at = now + GROUP_PROBE_INTERVAL;
                    }
                }
                !header.waiting_probes.is_empty() || !header.started_probes.is_empty()
            });
        }
        self.stalled_headers = groups;
    }

    /// Returns whether a lookup has started.
    fn start_probe(&mut self, probe: Probe) -> bool {
        match probe {
            Probe::Outcome(id) => self.start_detached_lookup(id),
            Probe::Update(feed, index) => {
                let had_lookup = self.feeds.has_lookup(feed);
                if self.feeds.get_next_index(feed).is_none_or(|next_index| next_index <= index) {
                    self.feeds.on_update(&mut self.context, &mut self.lookups, feed, index, None);
                }
                !had_lookup && self.feeds.has_lookup(feed)
            }
        }
    }

    fn is_probe_pending(&self, probe: Probe) -> bool {
        match probe {
            Probe::Outcome(id) => self.detached.contains_key(&id),
            Probe::Update(feed, index) => {
                self.feeds.get_next_index(feed).is_some_and(|next_index| next_index <= index)
            }
        }
    }
}
