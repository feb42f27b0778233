//! Finds the retained groups in the log file, rebuilds their missing pages, and tells a torn tail from corruption.

use super::page::{
    self, FORMAT_VERSION, MIN_FORMAT_VERSION, PAYLOAD_CAPACITY, PageHeader, Parity, RecordHeader,
};
use super::{Group, LogError, Slot};
use crate::disk::PAGE_SIZE;
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use zerocopy::FromBytes;

#[derive(Default)]
pub struct Recovery {
    pub groups: VecDeque<Group>,
    pub records: Vec<(u64, Bytes)>,
    pub next_group_number: u64,
    /// Pages that may belong to the torn group, which must be overwritten before its number is used
    /// again. A page with a damaged header is one, because the damage could be that of one read.
    pub torn_slots: Vec<Slot>,
    /// The pages that the file lacks, each with the index of its group in `groups`.
    pub rebuilt_pages: Vec<(usize, RebuiltPage)>,
}

pub struct RebuiltPage {
    pub header: PageHeader,
    pub payload: Vec<u8>,
}

struct AssembledGroup {
    first_retained_group: u64,
    payload: Bytes,
    slots: Vec<Slot>,
    rebuilt_page: Option<RebuiltPage>,
}

struct ScannedPage<'a> {
    slot: Slot,
    header: PageHeader,
    payload: Option<&'a [u8]>,
}

pub fn recover_log(file: &[u8]) -> Result<Recovery, LogError> {
    let mut recovery = Recovery::default();
    let scanned_groups = scan_pages(file, &mut recovery.torn_slots)?;
    let Some((&highest_number, pages)) = scanned_groups.last_key_value() else {
        return Ok(recovery);
    };
    // A group is written only after its predecessor is durable, so only the highest can be torn.
    if assemble_group(pages).is_some() {
        recovery.next_group_number = highest_number + 1;
    } else {
        recovery.next_group_number = highest_number;
        recovery.torn_slots.extend(pages.iter().map(|page| page.slot));
    }
    let Some(last_number) = recovery.next_group_number.checked_sub(1) else {
        return Ok(recovery);
    };
    let create_error = |number| {
        LogError::Corrupt(format!("group {number} is damaged; the last is {highest_number}"))
    };
    let load_group = |number| {
        let group = scanned_groups.get(&number).and_then(|pages| assemble_group(pages));
        group.ok_or_else(|| create_error(number))
    };
    for number in load_group(last_number)?.first_retained_group..=last_number {
        let AssembledGroup { payload, slots, rebuilt_page, .. } = load_group(number)?;
        let last_sequence =
            parse_records(&payload, &mut recovery.records).ok_or_else(|| create_error(number))?;
        recovery.rebuilt_pages.extend(rebuilt_page.map(|page| (recovery.groups.len(), page)));
        recovery.groups.push_back(Group { last_sequence, slots });
    }
    Ok(recovery)
}

/// Returns the pages with intact headers by group number, and adds the other used slots to `damaged_slots`.
fn scan_pages<'a>(
    file: &'a [u8],
    damaged_slots: &mut Vec<Slot>,
) -> Result<BTreeMap<u64, Vec<ScannedPage<'a>>>, LogError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (slot, page) in (0..).zip(file.chunks(PAGE_SIZE)) {
        let Some((header, payload)) = page::parse_page(page) else {
            damaged_slots.extend(page.iter().any(|&byte| byte != 0).then_some(slot));
            continue;
        };
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&header.format_version.get()) {
            return Err(LogError::UnsupportedVersion(header.format_version.get()));
        }
        let (size, expected) = (file.len(), header.durable_slot_count.get() as usize * PAGE_SIZE);
        if size < expected {
            let cause = format!("the file has {size} bytes; expected at least {expected}");
            return Err(LogError::Corrupt(cause));
        }
        let payload = payload.filter(|_| page.len() == PAGE_SIZE);
        let page = ScannedPage { slot, header, payload };
        groups.entry(header.group_number.get()).or_default().push(page);
    }
    Ok(groups)
}

/// Returns `None` if more than one of the group's data and parity pages is missing or damaged.
fn assemble_group(pages: &[ScannedPage<'_>]) -> Option<AssembledGroup> {
    let intact_pages: BTreeMap<_, _> = (pages.iter().filter(|page| !page.header.is_end_marker()))
        .filter_map(|page| Some((page.header.page_index.get(), (page, page.payload?))))
        .collect();
    // The last data page and the parity page both state the size of the former.
    let mut header = intact_pages.last_key_value()?.1.0.header;
    let page_count = header.page_count.get();
    let mut missing_indexes = (0..=page_count).filter(|index| !intact_pages.contains_key(index));
    let rebuilt_page = missing_indexes.next().map(|index| {
        let mut parity = Parity::new();
        intact_pages.values().for_each(|(_, payload)| parity.add_payload(payload));
        header.page_index.set(index);
        if index + 1 < page_count {
            header.payload_size.set(PAYLOAD_CAPACITY as u32);
        }
        RebuiltPage {
            header,
            payload: parity.0.into_iter().take(header.get_stored_size()).collect(),
        }
    });
    if missing_indexes.next().is_some() {
        return None;
    }
    let payloads = (0..page_count).map(|index| match intact_pages.get(&index) {
        Some(&(_, payload)) => Some(payload),
        None => rebuilt_page.as_ref().map(|page| &page.payload[..]),
    });
    Some(AssembledGroup {
        first_retained_group: header.first_retained_group.get(),
        payload: payloads.collect::<Option<Vec<_>>>()?.concat().into(),
        slots: intact_pages.values().map(|(page, _)| page.slot).collect(),
        rebuilt_page,
    })
}

/// Appends the records of a group's `payload` to `records`, and returns the last sequence.
fn parse_records(payload: &Bytes, records: &mut Vec<(u64, Bytes)>) -> Option<u64> {
    let mut remainder = &payload[..];
    while !remainder.is_empty() {
        let (header, body) = RecordHeader::read_from_prefix(remainder).ok()?;
        let (record, tail) = body.split_at_checked(header.size.get() as usize)?;
        records.push((header.sequence.get(), payload.slice_ref(record)));
        remainder = tail;
    }
    Some(records.last()?.0)
}
