//! Finds and proves the leaves of one stored record. It reads each part at most once.

use super::leaf_group::{GroupPath, LeafGroup};
use super::parts::PartReader;
use super::{ConversionCache, Summary};
use crate::history::BatchError;
use crate::history::batch::build_outcome_tree;
use crate::history::keys::IndexKey;
use bytes::Bytes;
use qcx_protocol::header::SignedHeader;
use qcx_protocol::merkle::MerkleTree;
use qcx_protocol::message::ProvenLeaf;
use qcx_protocol::{Height, codec};
use qcx_storage::RecordParts;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

pub struct RecordReader {
    parts: PartReader,
    summary: Summary,
    buckets: BTreeMap<usize, Bytes>,
    groups: BTreeMap<usize, LoadedGroup>,
}

struct LoadedGroup {
    path: GroupPath,
    leaves: Vec<Bytes>,
    tree: Option<MerkleTree>,
}

impl RecordReader {
    pub fn open(record: RecordParts, height: Height, cache: &ConversionCache) -> io::Result<Self> {
        let Some(parts) = PartReader::open(record.clone())? else {
            let converted = match cache.get_record(height) {
                Some(converted) => converted,
                None => cache.convert_record(height, &record.read_whole()?)?,
            };
            return Self::open(converted.into(), height, cache);
        };
        let summary: Summary =
            codec::decode(&parts.read_part(Summary::PART_INDEX)?).map_err(BatchError::from)?;
        let actual_height = summary.certificate.header.height;
        if actual_height != height {
            let message = format!("the record has height {actual_height}; expected {height}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self { parts, summary, buckets: BTreeMap::new(), groups: BTreeMap::new() })
    }

    pub fn into_certificate(self) -> SignedHeader {
        self.summary.certificate
    }

    /// Returns the encoded groups from the one with `leaf_index`, up to the one that reaches `max_bytes`.
    pub fn read_groups(&self, leaf_index: u32, max_bytes: usize) -> io::Result<Vec<Bytes>> {
        let mut candidates = self.summary.group_parts();
        while candidates.len() > 1 {
            let middle = candidates.start.midpoint(candidates.end);
            if decode_group(self.parts.read_part(middle)?)?.path.first_leaf_index <= leaf_index {
                candidates.start = middle;
            } else {
                candidates.end = middle;
            }
        }
        let (mut groups, mut byte_count) = (Vec::new(), 0);
        for index in candidates.start..self.summary.group_parts().end {
            let group = self.parts.read_part(index)?;
            byte_count += group.len();
            groups.push(group);
            if byte_count >= max_bytes {
                break;
            }
        }
        Ok(groups)
    }

    pub fn find_leaf(&mut self, key: IndexKey) -> io::Result<Option<ProvenLeaf>> {
        let Self { parts, summary, buckets, groups } = self;
        let (hash, shape) = (key.compute_hash(), summary.shape);
        let bucket_index = summary.bucket_parts().start + shape.get_bucket_index(hash);
        let bucket = load_part(parts, buckets, bucket_index, Ok)?;
        for group_index in shape.find_groups(bucket, hash) {
            let part_index = summary.group_parts().start + group_index;
            let LoadedGroup { path, leaves, tree } =
                load_part(parts, groups, part_index, decode_group)?;
            if let Some(index) = leaves.iter().position(|leaf| key.is_in_leaf(leaf)) {
                let tree = tree.get_or_insert_with(|| build_outcome_tree(leaves));
                let proof = path.extend_proof(tree.prove_leaf(index as u32));
                // A copy, because a slice could keep a whole record in memory.
                return Ok(Some(ProvenLeaf { bytes: leaves[index].to_vec().into(), proof }));
            }
        }
        Ok(None)
    }
}

fn load_part<'a, T>(
    parts: &PartReader,
    loaded_parts: &'a mut BTreeMap<usize, T>,
    index: usize,
    decode_part: impl FnOnce(Bytes) -> Result<T, BatchError>,
) -> io::Result<&'a mut T> {
    Ok(match loaded_parts.entry(index) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(decode_part(parts.read_part(index)?)?),
    })
}

fn decode_group(part: Bytes) -> Result<LoadedGroup, BatchError> {
    let LeafGroup { path, leaves } = codec::decode(&part)?;
    let leaves = leaves.into_iter().map(|leaf| part.slice_ref(leaf)).collect();
    Ok(LoadedGroup { path, leaves, tree: None })
}
