//! Each container against its counterpart in the standard library.

use super::*;
use proptest::collection::vec;
use proptest::prelude::*;
use qcx_protocol::codec;
use std::collections::{BTreeMap, BTreeSet};

fn generate_number() -> impl Strategy<Value = u64> {
    prop_oneof![6 => 0..700u64, 1 => u64::MAX - 20..=u64::MAX, 1 => any::<u64>()]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn number_set_matches_btree_set(
        numbers in prop_oneof![vec(generate_number(), 0..1500), vec(0..500u64, 0..1500)],
        retained_count in 0..400u64,
    ) {
        let (mut set, mut expected) = (NumberSet::default(), BTreeSet::new());
        for number in numbers {
            let floor = set.floor();
            prop_assert_eq!(set.insert(number), number >= floor && expected.insert(number));
            set.raise_floor(retained_count, u64::MAX);
            prop_assert!(set.is_valid() && set.floor() >= floor);
        }
        let decoded: NumberSet = codec::decode(&codec::encode(&set)).unwrap();
        prop_assert_eq!(codec::encode(&decoded), codec::encode(&set));
        prop_assert_eq!(decoded.highest(), expected.last().copied());
        prop_assert!(set.floor() == 0 || expected.range(set.floor()..).count() as u64 > retained_count);
        for number in expected.iter().flat_map(|&used| [used.wrapping_sub(1), used, used.wrapping_add(1)]) {
            let is_expected = number < set.floor() || expected.contains(&number);
            prop_assert_eq!(decoded.contains(number), is_expected);
        }
    }

    #[test]
    fn maps_match_btree_map(keys in vec(generate_number(), 0..3000), first in generate_number()) {
        let (mut maps, mut sorted) = (SortedMaps::default(), SortedMap::default());
        let mut index = SlotIndex::default();
        let mut expected = BTreeMap::new();
        for (slot, &key) in (0..).zip(&keys) {
            let previous = expected.remove(&key);
            prop_assert_eq!(maps.get(sorted, key), previous);
            prop_assert_eq!(index.find(key, |slot| keys[slot as usize] == key), previous);
            if let Some(slot) = previous {
                maps.remove(&mut sorted, key);
                index.remove(key, slot);
            } else if slot < 1500 || key % 50 == 0 {
                maps.insert(&mut sorted, key, slot);
                index.insert(key, slot);
                expected.insert(key, slot);
            }
        }
        prop_assert_eq!(maps.get_first(sorted), expected.clone().pop_first());
        prop_assert!(maps.iter_from(sorted, first).eq(expected.clone().split_off(&first)));

        let mut values = Vec::new();
        maps.drain_values(std::mem::take(&mut sorted), &mut values);
        prop_assert!(values.iter().eq(expected.values()));
        // A node that was freed twice would now hold the entries of two.
        expected.iter().for_each(|(&key, &slot)| maps.insert(&mut sorted, key, slot));
        prop_assert!(maps.iter_from(sorted, 0).eq(expected));
    }

    #[test]
    fn paged_vec_clones_are_isolated(values in vec(any::<u32>(), 0..600)) {
        let (mut paged, mut expected) = (PagedVec::<u32, 3>::default(), Vec::new());
        let mut clones = Vec::new();
        for value in values {
            expected.push(value);
            let index = value % (paged.push(value) + 1);
            paged[index] ^= 1;
            expected[index as usize] ^= 1;
            if value % 3 == 0 {
                paged.share_pages();
            }
            clones.push((paged.clone(), expected.clone()));
        }
        prop_assert!(clones.iter().all(|(paged, expected)| paged.iter().eq(expected)));
    }
}

#[test]
fn number_set_merges_ranges_when_gaps_close() {
    let mut set = NumberSet::default();
    for index in 0..10_000 {
        assert!(set.insert(index * 7_919 % 10_000));
    }
    assert!(codec::encode(&set).len() < 16);
}

#[test]
fn slot_index_and_chunked_vec_retain_their_entries_when_they_split() {
    let (mut index, mut keys) = (SlotIndex::default(), ChunkedVec::<u32, 1024>::default());
    for key in (0..50_000).map(|slot| 3 * slot) {
        index.insert(key, keys.push(key));
    }
    (0..50_000).step_by(2).for_each(|slot| index.remove(keys[slot], slot));
    for key in 0..150_000 {
        assert_eq!(index.find(key, |slot| keys[slot] == key), (key % 6 == 3).then_some(key / 3));
    }
}

#[test]
fn sorted_map_grows_and_shrinks_by_several_levels() {
    const KEY_COUNT: u64 = 10_000;
    let mut maps = SortedMaps::default();
    let strides = [1, 7_919, KEY_COUNT - 1];
    for (insertion_stride, removal_stride) in itertools::iproduct!(strides, strides) {
        let (mut sorted, mut expected) = (SortedMap::default(), BTreeMap::new());
        for (stride, index) in
            itertools::iproduct!([insertion_stride, removal_stride], 0..KEY_COUNT)
        {
            let key = index * stride % KEY_COUNT;
            assert_eq!(maps.get(sorted, key), expected.get(&key).copied());
            if expected.remove(&key).is_some() {
                maps.remove(&mut sorted, key);
            } else {
                maps.insert(&mut sorted, key, index as u32);
                expected.insert(key, index as u32);
            }
            if index % 500 == 0 {
                let entries = expected.range(key / 2..).map(|(&key, &value)| (key, value));
                assert!(maps.iter_from(sorted, key / 2).eq(entries));
            }
        }
        assert_eq!((sorted.is_empty(), maps.iter_from(sorted, 0).next()), (true, None));
    }
}
