//! A hash table from the keys of one batch to its groups of leaves.
//!
//! An entry is the low bits of the key's hash, of which the lowest are replaced by the group index.

use serde::{Deserialize, Serialize};

const ENTRY_SIZE: usize = 3;
const ENTRY_MASK: u32 = (1 << (8 * ENTRY_SIZE)) - 1;
const MEAN_BUCKET_SIZE: usize = 128;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TableShape {
    pub bucket_count: u32,
    pub group_count: u32,
}

impl TableShape {
    pub fn new(key_count: usize, group_count: usize) -> Self {
        let bucket_count = (1 + key_count / MEAN_BUCKET_SIZE) as u32;
        Self { bucket_count, group_count: group_count as u32 }
    }

    pub fn get_bucket_index(self, key_hash: u64) -> usize {
        (((key_hash >> 32) * u64::from(self.bucket_count)) >> 32) as usize
    }

    fn group_mask(self) -> u32 {
        self.group_count.next_power_of_two() - 1
    }

    /// `groups` yields the key hashes of each group.
    pub fn fill_buckets<'a>(
        self,
        groups: impl Iterator<Item = &'a [u64]>,
    ) -> Vec<Vec<[u8; ENTRY_SIZE]>> {
        let create_bucket = |_| Vec::with_capacity(2 * MEAN_BUCKET_SIZE);
        let mut buckets = Vec::from_iter((0..self.bucket_count).map(create_bucket));
        for (hashes, group_index) in groups.zip(0..) {
            for &hash in hashes {
                let [entry @ .., _] =
                    u32::to_le_bytes(hash as u32 & !self.group_mask() | group_index);
                buckets[self.get_bucket_index(hash)].push(entry);
            }
        }
        buckets
    }

    /// Returns the group that holds the key and, rarely, others.
    pub fn find_groups(self, bucket: &[u8], key_hash: u64) -> impl Iterator<Item = usize> {
        let mask = self.group_mask();
        let low_indexes = bucket.as_chunks().0.iter().filter_map(move |&[low, middle, high]| {
            let entry = u32::from_le_bytes([low, middle, high, 0]);
            ((entry ^ key_hash as u32) & ENTRY_MASK & !mask == 0).then_some((entry & mask) as usize)
        });
        // An entry has only the low 24 bits of its group's index.
        low_indexes.flat_map(move |index| {
            (index..self.group_count as usize).step_by(1 << (8 * ENTRY_SIZE))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_whose_index_exceeds_an_entry_is_found() {
        let (group_index, hash) = ((1 << 24) + 5, 0x1234_5678_9abc_def0);
        let shape = TableShape::new(1, group_index + 1);
        let hashes = [hash];
        let groups = std::iter::repeat_n(&[][..], group_index).chain([&hashes[..]]);
        let buckets = shape.fill_buckets(groups);
        assert!(shape.find_groups(buckets[0].as_flattened(), hash).eq([5, group_index]));
    }
}
