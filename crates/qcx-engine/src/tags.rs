//! The recent tags of one account in one shard. See `qcx_protocol::tag`.

use qcx_protocol::Timestamp;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::outcome::SkipCause;
use qcx_protocol::tag::{EventTag, MAX_TAG_ID_BYTES};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

const ID_DOMAIN: HashDomain = HashDomain::new("qcx/1/tag-id");
const MAX_RETAINED_COUNT: usize = 1 << 17;
/// A tag that one sender has read is kept this long for the account's other senders.
const MIN_RETENTION: Duration = Duration::from_secs(2);
/// An idle account's second sender can then fall behind by this many tags.
const MIN_RETAINED_COUNT: usize = 4;

type IdHash = [u8; 16];

fn hash_id(id: &str) -> IdHash {
    ID_DOMAIN.hash_bytes(id.as_bytes()).0.as_chunks().0[0]
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "(u64, VecDeque<(IdHash, Timestamp)>)")]
pub(crate) struct RecentTags {
    /// The index of the first of `entries` among all tags of the account.
    first_index: u64,
    entries: VecDeque<(IdHash, Timestamp)>,
    /// The highest index of each hash in `entries`.
    #[serde(skip)]
    indexes: foldhash::HashMap<IdHash, u64>,
}

impl From<(u64, VecDeque<(IdHash, Timestamp)>)> for RecentTags {
    fn from((first_index, entries): (u64, VecDeque<(IdHash, Timestamp)>)) -> Self {
        let indexes = entries.iter().map(|entry| entry.0).zip(first_index..u64::MAX).collect();
        Self { first_index, entries, indexes }
    }
}

impl RecentTags {
    fn count_tags(&self) -> u64 {
        self.first_index + self.entries.len() as u64
    }

    pub fn find_skip_cause(&self, tagged: &EventTag, absent_id: Option<&str>) -> Option<SkipCause> {
        let known_count = tagged.known_tag_count;
        let is_unread =
            |id| self.indexes.get(&hash_id(id)).is_some_and(|&index| index >= known_count);
        if !tagged.tag.has_valid_size()
            || absent_id.is_some_and(|id| id.len() > MAX_TAG_ID_BYTES)
            || known_count > self.count_tags()
        {
            Some(SkipCause::InvalidTag)
        } else if is_unread(&tagged.tag.id) || absent_id.is_some_and(is_unread) {
            Some(SkipCause::DuplicateTag)
        } else {
            (known_count < self.first_index).then_some(SkipCause::StaleTagCount)
        }
    }

    /// Returns the number of tags that the account has used, including this one.
    pub fn insert_tag(&mut self, tagged: &EventTag, time: Timestamp) -> u64 {
        let hash = hash_id(&tagged.tag.id);
        self.indexes.insert(hash, self.count_tags());
        self.entries.push_back((hash, time));
        while let Some(&(hash, used_at)) = self.entries.front()
            && (self.entries.len() > MAX_RETAINED_COUNT
                || (self.entries.len() > MIN_RETAINED_COUNT
                    && self.first_index < tagged.known_tag_count
                    && used_at + MIN_RETENTION < time))
        {
            if let Entry::Occupied(entry) = self.indexes.entry(hash)
                && *entry.get() == self.first_index
            {
                entry.remove();
            }
            self.entries.pop_front();
            self.first_index += 1;
        }
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
            self.indexes.shrink_to(2 * self.entries.len());
        }
        self.count_tags()
    }
}
