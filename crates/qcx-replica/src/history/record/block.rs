//! A block whose arrival logs name each request by an index, instead of repeating its key.

use crate::history::BatchError;
use crate::ordering::CertifiedBlock;
use qcx_consensus::{Block, BlockId, QuorumCertificate, View};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, SignedRequest, Timestamp};
use qcx_sequencer::{ArrivalMap, Cursor, Entry, Link, RequestKey, Segment, SegmentTrailer};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub struct StoredBlock<'a> {
    view: View,
    author: OperatorId,
    parent: BlockId,
    certificate: Cow<'a, QuorumCertificate>,
    requests: Cow<'a, [SignedRequest]>,
    /// The logged requests that another block releases. Their indexes follow those of `requests`.
    other_keys: Vec<RequestKey>,
    extensions: [Vec<StoredSegment>; OPERATOR_COUNT],
}

#[derive(Serialize, Deserialize)]
struct StoredSegment {
    incarnation: u64,
    watermark: Timestamp,
    /// A link is the differences from the previous link's `entry_index` and predecessor index, which
    /// start at 0.
    trailer: SegmentTrailer<Vec<(u32, i32)>>,
    /// The differences from the previous index in the log, which starts at 0, and from the previous
    /// timestamp in the segment, which starts at `watermark`.
    entries: Vec<(i32, i64)>,
}

/// Assigns the indexes.
struct KeyTable {
    indexes: ArrivalMap<RequestKey, i32>,
    cursor: Cursor,
    request_count: usize,
    other_keys: Vec<RequestKey>,
}

impl KeyTable {
    fn new(requests: &[SignedRequest]) -> Self {
        requests.iter().for_each(SignedRequest::prefetch);
        let indexes = requests.iter().map(RequestKey::from).zip(0..).collect();
        let (cursor, other_keys) = Default::default();
        Self { indexes, cursor, request_count: requests.len(), other_keys }
    }

    fn get_or_insert_index(&mut self, key: RequestKey) -> i32 {
        *self.indexes.get_next_or_insert_with(key, &mut self.cursor, || {
            self.other_keys.push(key);
            (self.request_count + self.other_keys.len() - 1) as i32
        })
    }

    fn encode_links(&mut self, links: &[Link]) -> Vec<(u32, i32)> {
        let (cursor, mut previous) = (self.cursor, (0, 0));
        let differences = Vec::from_iter(links.iter().map(|link| {
            let indexes = (link.entry_index as u32, self.get_or_insert_index(link.predecessor));
            let (entry_index, key_index) = std::mem::replace(&mut previous, indexes);
            (indexes.0.wrapping_sub(entry_index), indexes.1 - key_index)
        }));
        self.cursor = cursor;
        differences
    }
}

fn decode_links(differences: &[(u32, i32)], keys: &[RequestKey]) -> Result<Vec<Link>, BatchError> {
    let (mut entry_index, mut key_index) = (0_u32, 0_u32);
    let links = differences.iter().map(|&(entry_difference, key_difference)| {
        entry_index = entry_index.wrapping_add(entry_difference);
        key_index = key_index.wrapping_add_signed(key_difference);
        let &predecessor =
            keys.get(key_index as usize).ok_or(BatchError::InvalidIndex(key_index))?;
        Ok(Link { entry_index: entry_index.into(), predecessor })
    });
    links.collect()
}

impl<'a> StoredBlock<'a> {
    pub fn new(CertifiedBlock { block, certificate, requests }: &'a CertifiedBlock) -> Self {
        let mut table = KeyTable::new(requests);
        let extensions = block.extensions.each_ref().map(|segments| {
            let mut previous_index = 0;
            Vec::from_iter(segments.iter().map(|segment| {
                let mut previous_time = segment.watermark();
                let entries = segment.entries().iter().map(|&Entry { key, timestamp }| {
                    let index = table.get_or_insert_index(key);
                    let time_difference = timestamp.0.wrapping_sub(previous_time.0) as i64;
                    previous_time = timestamp;
                    (index - std::mem::replace(&mut previous_index, index), time_difference)
                });
                let entries = entries.collect();
                let links =
                    (!segment.links().is_empty()).then(|| table.encode_links(segment.links()));
                StoredSegment {
                    incarnation: segment.incarnation(),
                    watermark: segment.watermark(),
                    trailer: SegmentTrailer::new(segment.complaint(), links),
                    entries,
                }
            }))
        });
        let (certificate, requests) = (Cow::Borrowed(certificate), Cow::from(requests));
        let other_keys = table.other_keys;
        let Block { view, author, parent, .. } = **block;
        Self { view, author, parent, certificate, requests, other_keys, extensions }
    }

    pub fn restore_block(self) -> Result<CertifiedBlock, BatchError> {
        let Self { view, author, parent, .. } = self;
        let mut block = Block { view, author, parent, extensions: Default::default() };
        let keys =
            Vec::from_iter(self.requests.iter().map(RequestKey::from).chain(self.other_keys));
        for (segments, stored_segments) in block.extensions.iter_mut().zip(self.extensions) {
            let mut index = 0_u32;
            for stored in stored_segments {
                let StoredSegment { incarnation, watermark, trailer, .. } = stored;
                let (mut entries, mut time) =
                    (Vec::with_capacity(stored.entries.len()), watermark.0);
                for (index_difference, time_difference) in stored.entries {
                    index = index.wrapping_add_signed(index_difference);
                    time = time.wrapping_add_signed(time_difference);
                    let key = keys.get(index as usize).ok_or(BatchError::InvalidIndex(index))?;
                    entries.push(Entry { key: *key, timestamp: Timestamp(time) });
                }
                let segment = Segment::new(incarnation, entries, watermark, trailer.complaint());
                let links = decode_links(trailer.links().map_or(&[], Vec::as_slice), &keys)?;
                segments.push(Arc::new(segment.with_links(links)));
            }
        }
        let (certificate, requests) = (self.certificate.into_owned(), self.requests.into_owned());
        Ok(CertifiedBlock { block: Arc::new(block), certificate, requests })
    }
}
