//! The latest updates of one channel of one pair, each encoded once for all of its subscribers.

use bytes::Bytes;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const MAX_ENTRY_COUNT: usize = 4096;
/// Entries above this size are kept only for `MIN_RETENTION`, which bounds the memory of busy pairs.
const RETAINED_BYTES: usize = 256 * 1024;
const MIN_RETENTION: Duration = Duration::from_secs(5);
/// A subscriber checks its backlog again after this much output.
const MAX_BATCH_BYTES: usize = 64 * 1024;
/// A snapshot replaces an older backlog of a channel that describes a state.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(500);

struct Entry {
    text: Bytes,
    /// Where the members after `previous_sequence` start in `text`.
    members_offset: usize,
    previous_sequence: u64,
    sequence: u64,
    /// The total size of all earlier entries.
    byte_offset: usize,
    appended_at: Instant,
}

#[derive(Default)]
pub struct MessageLog {
    entries: VecDeque<Entry>,
    end_index: u64,
    byte_count: usize,
}

/// The position of one subscriber.
pub struct LogCursor {
    next_index: u64,
    /// The `sequence` of the last message that the subscriber was sent.
    pub sequence: u64,
}

/// `members` continues the JSON object after a comma.
fn encode_update(previous_sequence: u64, members: &[u8]) -> Bytes {
    let start = format!(r#"{{"type":"update","previous_sequence":{previous_sequence},"#);
    [start.as_bytes(), members].concat().into()
}

impl MessageLog {
    /// `object` is a JSON object with the update's members other than `type` and `previous_sequence`.
    pub fn append_update(&mut self, sequence: u64, object: &[u8], appended_at: Instant) {
        let previous_sequence = self.entries.back().map_or(0, |entry| entry.sequence);
        let members = &object[1..];
        let text = encode_update(previous_sequence, members);
        let (members_offset, byte_offset) = (text.len() - members.len(), self.byte_count);
        self.byte_count += text.len();
        self.end_index += 1;
        if self.entries.len() == MAX_ENTRY_COUNT {
            self.entries.pop_front();
        }
        let is_expired = |entry: &mut Entry| {
            self.byte_count - entry.byte_offset > RETAINED_BYTES
                && appended_at - entry.appended_at > MIN_RETENTION
        };
        while self.entries.pop_front_if(is_expired).is_some() {}
        self.entries.push_back(Entry {
            text,
            members_offset,
            previous_sequence,
            sequence,
            byte_offset,
            appended_at,
        });
    }

    /// Makes `read_batch` fail for every existing cursor.
    pub fn invalidate_cursors(&mut self) {
        self.entries = VecDeque::new();
        self.end_index += 1;
    }

    /// Returns the cursor that continues a snapshot at `sequence` of the current state.
    pub fn create_cursor(&self, sequence: u64) -> LogCursor {
        LogCursor { next_index: self.end_index, sequence }
    }

    pub fn has_backlog(&self, cursor: &LogCursor) -> bool {
        cursor.next_index < self.end_index
    }

    /// Returns the next messages, or `None` if the subscriber needs a snapshot: its next update is
    /// no longer in the log, or it is old and the backlog exceeds `snapshot_byte_count`. Without the
    /// last condition, the time to read a large snapshot would cause the next one.
    pub fn read_batch(
        &self,
        cursor: &mut LogCursor,
        snapshot_byte_count: usize,
        now: Instant,
    ) -> Option<Vec<Bytes>> {
        let backlog_count = usize::try_from(self.end_index - cursor.next_index).ok()?;
        let backlog = self.entries.range(self.entries.len().checked_sub(backlog_count)?..);
        let Some(first) = backlog.clone().next() else { return Some(Vec::new()) };
        if now - first.appended_at > MAX_BACKLOG_AGE
            && self.byte_count - first.byte_offset > snapshot_byte_count
        {
            return None;
        }
        let batch =
            backlog.take_while(|entry| entry.byte_offset - first.byte_offset < MAX_BATCH_BYTES);
        let texts = batch.map(|entry| {
            cursor.next_index += 1;
            match std::mem::replace(&mut cursor.sequence, entry.sequence) {
                sequence if sequence == entry.previous_sequence => entry.text.clone(),
                // The first update after a snapshot names that snapshot's sequence.
                sequence => encode_update(sequence, &entry.text[entry.members_offset..]),
            }
        });
        Some(texts.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    fn append_updates(log: &mut MessageLog, sequences: impl IntoIterator<Item = u64>) {
        for sequence in sequences {
            log.append_update(
                sequence,
                json!({"sequence": sequence}).to_string().as_bytes(),
                Instant::now(),
            );
        }
    }

    #[test]
    fn subscribers_share_all_updates_but_their_first() {
        let mut log = MessageLog::default();
        append_updates(&mut log, [3]);
        let cursors = [3, 5].map(|sequence| log.create_cursor(sequence));
        append_updates(&mut log, [8, 9]);
        let [first, second] = cursors
            .map(|mut cursor| log.read_batch(&mut cursor, 0, log.entries[0].appended_at).unwrap());
        let decode = |text: &Bytes| serde_json::from_slice::<Value>(text).unwrap();
        assert_eq!(
            decode(&first[0]),
            json!({"type": "update", "previous_sequence": 3, "sequence": 8})
        );
        assert_eq!(decode(&second[0])["previous_sequence"], 5);
        assert_eq!(decode(&second[1])["previous_sequence"], 8);
        assert_eq!(first[1].as_ptr(), second[1].as_ptr());
    }

    #[test]
    fn old_backlog_is_skipped_only_for_a_smaller_snapshot() {
        let mut log = MessageLog::default();
        let mut cursor = log.create_cursor(0);
        append_updates(&mut log, 1..=10);
        let later = Instant::now() + 2 * MAX_BACKLOG_AGE;
        assert!(log.read_batch(&mut cursor, log.byte_count - 1, later).is_none());
        assert_eq!(log.read_batch(&mut cursor, log.byte_count, later).unwrap().len(), 10);
        assert!(!log.has_backlog(&cursor));
    }

    #[test]
    fn large_entries_stay_only_for_the_retention() {
        let (mut log, start) = (MessageLog::default(), Instant::now());
        let object = json!({"text": " ".repeat(RETAINED_BYTES)}).to_string();
        for second in 0..100 {
            log.append_update(second, object.as_bytes(), start + Duration::from_secs(second));
        }
        assert_eq!(log.entries.len() as u64, MIN_RETENTION.as_secs() + 1);
    }

    #[test]
    fn cursor_never_passes_a_missing_update() {
        let mut log = MessageLog::default();
        let mut evicted = log.create_cursor(0);
        append_updates(&mut log, 1..=MAX_ENTRY_COUNT as u64 + 1);
        assert!(log.read_batch(&mut evicted, usize::MAX, Instant::now()).is_none());
        let mut invalidated = log.create_cursor(5000);
        log.invalidate_cursors();
        append_updates(&mut log, [6000]);
        assert!(log.read_batch(&mut invalidated, usize::MAX, Instant::now()).is_none());
    }
}
