//! A compressed set of 64-bit numbers with a floor.
//!
//! Consecutive numbers form one range. The highest range is stored inline, so an increasing
//! counter allocates nothing. Lower ranges are delta-encoded, at 1 to 4 bytes each for usual gaps.

use super::PrefetchQueue;
use itertools::Itertools;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use triomphe::Arc;

/// Makes a `Chunk` 128 bytes.
const CHUNK_BYTES: usize = 110;
/// Two varints of up to 65 bits.
const MAX_RANGE_BYTES: usize = 20;
const RECENT_CHUNK_COUNT: usize = 3;

/// The numbers `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Range {
    first: u64,
    last: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NumberSet {
    highest: Option<Range>,
    lower: Option<Arc<LowerRanges>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct LowerRanges {
    floor: u64,
    range_count: u64,
    chunks: VecDeque<Chunk>,
}

impl NumberSet {
    pub const EMPTY: &Self = &Self { highest: None, lower: None };

    pub fn highest(&self) -> Option<u64> {
        self.highest.map(|range| range.last)
    }

    /// Every number below the floor counts as contained.
    pub fn floor(&self) -> u64 {
        self.lower.as_ref().map_or(0, |lower| lower.floor)
    }

    /// Returns whether the set has ranges on the heap.
    #[inline]
    pub fn prefetch_ranges(&self, queue: &mut PrefetchQueue) -> bool {
        let Some(lower) = &self.lower else { return false };
        queue.push_line(lower.heap_ptr().cast());
        queue.push_value(&**lower);
        true
    }

    #[inline]
    pub fn prefetch_last_chunk(&self, queue: &mut PrefetchQueue) {
        let chunk = self.lower.as_ref().and_then(|lower| lower.chunks.back());
        chunk.inspect(|&chunk| queue.push_value(chunk));
    }

    pub fn contains(&self, number: u64) -> bool {
        match self.highest {
            None => false,
            Some(highest) if number >= highest.first => number <= highest.last,
            Some(_) => self.lower.as_ref().is_some_and(|lower| lower.contains(number)),
        }
    }

    /// Returns `false` if the set already contains `number`.
    #[inline]
    pub fn insert(&mut self, number: u64) -> bool {
        let singleton = Range { first: number, last: number };
        let Some(highest) = &mut self.highest else {
            self.highest = Some(singleton);
            return true;
        };
        if highest.last.checked_add(1) == Some(number) {
            highest.last = number;
            return true;
        }
        if (highest.first..=highest.last).contains(&number) {
            return false;
        }
        let lower = Arc::make_mut(self.lower.get_or_insert_default());
        if number > highest.last {
            lower.push(std::mem::replace(highest, singleton));
            return true;
        }
        lower.insert_number(number, highest)
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.list_ranges(1..=u64::MAX).map(|range| range.first..=range.last)
    }

    /// Lists the intersections of the stored ranges with `bounds`.
    fn list_ranges(&self, bounds: RangeInclusive<u64>) -> impl Iterator<Item = Range> {
        let (first, last) = bounds.into_inner();
        let chunks = self.lower.iter().flat_map(move |lower| {
            lower.chunks.range(lower.chunks.partition_point(|chunk| chunk.last < first)..)
        });
        (chunks.flat_map(Chunk::iter).chain(self.highest))
            .take_while(move |range| range.first <= last)
            .map(move |range| Range { first: range.first.max(first), last: range.last.min(last) })
            .filter(|range| range.first <= range.last)
    }

    /// Counts the inserted numbers in `bounds` that the floor has not passed.
    pub fn count_numbers(&self, bounds: RangeInclusive<u64>) -> u64 {
        self.list_ranges(bounds).map(|range| range.last - range.first + 1).sum()
    }

    /// Returns a set that equals this one within `bounds`, and stores no range outside them.
    pub fn extract_subset(&self, bounds: RangeInclusive<u64>) -> Self {
        let mut subset = Self::default();
        if self.floor() > *bounds.start() {
            // A set with a floor needs a range, so the last number below the floor is stored too.
            let last = (self.floor() - 1).min(*bounds.end());
            subset.highest = Some(Range { first: last, last });
            subset.lower = Some(Arc::new(LowerRanges { floor: last + 1, ..Default::default() }));
        }
        for range in
            merge_adjacent(subset.highest.take().into_iter().chain(self.list_ranges(bounds)))
        {
            if let Some(previous) = subset.highest.replace(range) {
                Arc::make_mut(subset.lower.get_or_insert_default()).push(previous);
            }
        }
        subset
    }

    /// Raises the floor over whole chunks, up to `max_floor`, while `retained_count` ranges remain.
    pub fn raise_floor(&mut self, retained_count: u64, max_floor: u64) {
        let Some(lower) = self.lower.as_mut().filter(|lower| lower.range_count > retained_count)
        else {
            return;
        };
        let lower = Arc::make_mut(lower);
        while let Some(chunk) = lower.chunks.front()
            && chunk.last < max_floor
            && lower.range_count - u64::from(chunk.range_count) >= retained_count
        {
            lower.range_count -= u64::from(chunk.range_count);
            lower.floor = chunk.last + 1;
            lower.chunks.pop_front();
        }
        if lower.chunks.len() < lower.chunks.capacity() / 4 {
            lower.chunks.shrink_to(2 * lower.chunks.len());
        }
    }

    /// Checks a decoded set.
    pub fn is_valid(&self) -> bool {
        let Some(highest) = self.highest else { return self.lower.is_none() };
        let is_ordered = |lower: &Arc<LowerRanges>| {
            let (mut next, mut range_count) = (lower.floor.saturating_sub(1), 0);
            for chunk in &lower.chunks {
                if chunk.first < next || chunk.last >= highest.first {
                    return false;
                }
                next = chunk.last + 1;
                range_count += u64::from(chunk.range_count);
            }
            next <= highest.first && range_count == lower.range_count
        };
        highest.first <= highest.last && self.lower.as_ref().is_none_or(is_ordered)
    }
}

impl LowerRanges {
    /// Returns the index of the first chunk that does not end below `number`.
    fn find_chunk(&self, number: u64) -> usize {
        // Most numbers are recent, and only the last chunks are in the cache.
        let is_before = |chunk: &Chunk| chunk.last < number;
        let recent = self.chunks.iter().rev().take(RECENT_CHUNK_COUNT).position(is_before);
        recent.map_or_else(|| self.chunks.partition_point(is_before), |age| self.chunks.len() - age)
    }

    fn contains(&self, number: u64) -> bool {
        let chunk = self.chunks.get(self.find_chunk(number));
        let range = chunk.and_then(|chunk| chunk.iter().find(|range| range.last >= number));
        number < self.floor || range.is_some_and(|range| range.first <= number)
    }

    fn push(&mut self, range: Range) {
        self.range_count += 1;
        if !self.chunks.back_mut().is_some_and(|chunk| chunk.try_push(range)) {
            self.insert_chunk(self.chunks.len(), Chunk::new(range));
        }
    }

    fn insert_chunk(&mut self, index: usize, chunk: Chunk) {
        // Most sets have 1 to 3 chunks, for which the default growth policy wastes too much.
        if self.chunks.len() == self.chunks.capacity() {
            self.chunks.reserve_exact(1 + self.chunks.len() / 4);
        }
        self.chunks.insert(index, chunk);
    }

    /// Returns `false` if `number`, which is below `highest`, is already contained.
    fn insert_number(&mut self, number: u64, highest: &mut Range) -> bool {
        if number < self.floor {
            return false;
        }
        let index = self.find_chunk(number);
        if let Some(chunk) = self.chunks.get_mut(index).filter(|chunk| chunk.first <= number) {
            self.range_count -= u64::from(chunk.range_count);
            let insertion = chunk.try_insert(number);
            self.range_count += u64::from(chunk.range_count);
            if let Some(is_inserted) = insertion {
                return is_inserted;
            }
        }
        self.insert(Range { first: number, last: number }, highest);
        true
    }

    /// Re-encodes the chunks next to `singleton`, merging it with the ranges that it touches.
    fn insert(&mut self, singleton: Range, highest: &mut Range) {
        let number = singleton.first;
        let start = self.chunks.partition_point(|chunk| chunk.first < number).saturating_sub(1);
        let touched_end = self.chunks.partition_point(|chunk| chunk.first <= number + 1);
        let end = touched_end.max(1).min(self.chunks.len());
        let mut ranges: Vec<_> = self.chunks.range(start..end).flat_map(Chunk::iter).collect();
        self.range_count -= ranges.len() as u64;
        ranges.insert(ranges.partition_point(|range| range.first < number), singleton);
        let mut ranges = Vec::from_iter(merge_adjacent(ranges));
        if let Some(range) = ranges.pop_if(|range| range.last + 1 == highest.first) {
            highest.first = range.first;
        }
        self.range_count += ranges.len() as u64;

        let mut replacements = Vec::new();
        encode_chunks(&ranges, &mut replacements);
        self.chunks.drain((start + replacements.len()).min(end)..end);
        for (index, chunk) in (start..).zip(replacements) {
            if index < end {
                self.chunks[index] = chunk;
            } else {
                self.insert_chunk(index, chunk);
            }
        }
    }
}

fn merge_adjacent(ranges: impl IntoIterator<Item = Range>) -> impl Iterator<Item = Range> {
    ranges.into_iter().coalesce(|previous, next| {
        let merged = Range { first: previous.first, last: next.last };
        if previous.last + 1 == next.first { Ok(merged) } else { Err((previous, next)) }
    })
}

/// Splits in halves on overflow, which leaves room for further insertions in both.
fn encode_chunks(ranges: &[Range], chunks: &mut Vec<Chunk>) {
    let Some((&first, others)) = ranges.split_first() else { return };
    let mut chunk = Chunk::new(first);
    if others.iter().all(|&range| chunk.try_push(range)) {
        chunks.push(chunk);
    } else {
        let (left, right) = ranges.split_at(ranges.len() / 2);
        encode_chunks(left, chunks);
        encode_chunks(right, chunks);
    }
}

/// One or more increasing ranges. Each is the varint `2 × distance + has_length`, where distance
/// is measured from the preceding range's end, followed by the varint `last - first` unless 0.
#[derive(Clone, Deserialize)]
#[serde(try_from = "(u64, Vec<u8>)")]
struct Chunk {
    first: u64,
    last: u64,
    range_count: u8,
    size: u8,
    bytes: [u8; CHUNK_BYTES],
}

impl Chunk {
    fn new(range: Range) -> Self {
        let Range { first, .. } = range;
        let mut chunk = Self { first, last: first, range_count: 0, size: 0, bytes: [0; _] };
        assert!(chunk.try_push(range));
        chunk
    }

    fn try_push(&mut self, range: Range) -> bool {
        if usize::from(self.size) + MAX_RANGE_BYTES > CHUNK_BYTES {
            return false;
        }
        let length = range.last - range.first;
        self.push_varint(u128::from(range.first - self.last) << 1 | u128::from(length > 0));
        if length > 0 {
            self.push_varint(length.into());
        }
        self.last = range.last;
        self.range_count += 1;
        true
    }

    /// Re-encodes only the ranges next to `number`, which is within `first..=last`. Returns whether
    /// it is new, or `None` if the chunk has no room for it.
    fn try_insert(&mut self, number: u64) -> Option<bool> {
        let mut decoder = self.iter();
        let mut before_previous = decoder;
        let mut previous = decoder.next().expect("a chunk has a range");
        let next = loop {
            if number <= previous.last {
                return Some(false);
            }
            let before_next = decoder;
            match decoder.next().expect("number is below the chunk's last") {
                range if range.first > number => break range,
                range => (before_previous, previous) = (before_next, range),
            }
        };
        let size = self.size - before_previous.bytes.len() as u8;
        let (last, range_count) = (before_previous.position, self.range_count - 2);
        let mut chunk = Self { last, size, range_count, ..*self };
        let ranges = [previous, Range { first: number, last: number }, next];
        // Decoding requires room for `MAX_RANGE_BYTES` at the start of the last range.
        let has_room = merge_adjacent(ranges).all(|range| chunk.try_push(range))
            && usize::from(chunk.size) + decoder.bytes.len() + MAX_RANGE_BYTES <= CHUNK_BYTES + 1;
        if has_room {
            chunk.bytes[usize::from(chunk.size)..][..decoder.bytes.len()]
                .copy_from_slice(decoder.bytes);
            *self = Self { last: self.last, size: chunk.size + decoder.bytes.len() as u8, ..chunk };
        }
        has_room.then_some(true)
    }

    fn push_varint(&mut self, value: u128) {
        let mut push_byte = |byte| {
            self.bytes[usize::from(self.size)] = byte;
            self.size += 1;
        };
        // The value has at most 65 bits, so the rest after its first byte fits one register.
        let (mut byte, mut rest) = (value as u8 & 0x7f, (value >> 7) as u64);
        while rest > 0 {
            push_byte(byte | 0x80);
            (byte, rest) = (rest as u8 & 0x7f, rest >> 7);
        }
        push_byte(byte);
    }

    fn iter(&self) -> RangeDecoder<'_> {
        RangeDecoder { position: self.first, bytes: &self.bytes[..usize::from(self.size)] }
    }
}

/// Ends at the first malformed range.
#[derive(Clone, Copy)]
struct RangeDecoder<'a> {
    /// The end of the preceding range.
    position: u64,
    bytes: &'a [u8],
}

impl RangeDecoder<'_> {
    #[inline(always)]
    fn take_varint(&mut self) -> Option<u128> {
        let mut value = 0;
        // Up to nine bytes fit one register, which is much faster than postcard's 128 bits.
        for (index, &byte) in self.bytes.iter().take(9).enumerate() {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.bytes = &self.bytes[index + 1..];
                return Some(value.into());
            }
        }
        let value;
        (value, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        Some(value)
    }
}

impl Iterator for RangeDecoder<'_> {
    type Item = Range;

    #[inline(always)]
    fn next(&mut self) -> Option<Range> {
        self.bytes.first()?;
        let tag = self.take_varint()?;
        let length = if tag & 1 == 1 { u64::try_from(self.take_varint()?).ok()? } else { 0 };
        let first = self.position.checked_add(u64::try_from(tag >> 1).ok()?)?;
        self.position = first.checked_add(length)?;
        Some(Range { first, last: self.position })
    }
}

impl Serialize for Chunk {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.first, &self.bytes[..usize::from(self.size)]).serialize(serializer)
    }
}

impl TryFrom<(u64, Vec<u8>)> for Chunk {
    type Error = &'static str;

    fn try_from((first, bytes): (u64, Vec<u8>)) -> Result<Self, Self::Error> {
        let mut ranges = RangeDecoder { position: first, bytes: &bytes };
        let mut chunk = Self::new(ranges.next().ok_or("number chunk is empty")?);
        let is_canonical = ranges.all(|range| range.first > chunk.last && chunk.try_push(range))
            && chunk.first == first
            && chunk.bytes[..usize::from(chunk.size)] == bytes;
        is_canonical.then_some(chunk).ok_or("number chunk is not canonical")
    }
}
