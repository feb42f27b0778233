//! Finds the retained groups in the log file, and tells a torn tail from corruption.

use super::page::{self, FORMAT_VERSION, PageHeader, RecordHeader};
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
    /// Pages of the torn group, which must be erased before its number is used again.
    pub torn_slots: Vec<Slot>,
}

struct ScannedPage<'a> {
    slot: Slot,
    header: PageHeader,
    payload: Option<&'a [u8]>,
}

pub fn recover_log(file: &[u8]) -> Result<Recovery, LogError> {
    let mut scanned_groups = scan_pages(file)?;
    let mut recovery = Recovery::default();
    let Some((&highest_number, pages)) = scanned_groups.last_key_value() else {
        return Ok(recovery);
    };
    // A group is written only after its predecessor is durable, so only the highest can be torn.
    if is_group_complete(pages) {
        recovery.next_group_number = highest_number + 1;
    } else {
        recovery.next_group_number = highest_number;
        recovery.torn_slots = pages.iter().map(|page| page.slot).collect();
    }
    let Some(last_number) = recovery.next_group_number.checked_sub(1) else {
        return Ok(recovery);
    };
    let first_number = (scanned_groups.get(&last_number))
        .map_or(last_number, |pages| pages[0].header.first_retained_group.get());
    for number in first_number..=last_number {
        let pages = scanned_groups.remove(&number).filter(|pages| is_group_complete(pages));
        let group = pages.and_then(|pages| parse_group(&pages, &mut recovery.records));
        recovery.groups.push_back(group.ok_or_else(|| {
            LogError::Corrupt(format!("group {number} is damaged; the last is {highest_number}"))
        })?);
    }
    Ok(recovery)
}

/// Returns the pages with intact headers by group number, each group ordered by page index.
fn scan_pages(file: &[u8]) -> Result<BTreeMap<u64, Vec<ScannedPage<'_>>>, LogError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (slot, page) in (0..).zip(file.chunks(PAGE_SIZE)) {
        let Some((header, payload)) = page::parse_page(page) else { continue };
        if header.format_version != FORMAT_VERSION {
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
    for pages in groups.values_mut() {
        pages.sort_by_key(|page| page.header.page_index.get());
    }
    Ok(groups)
}

fn is_group_complete(pages: &[ScannedPage<'_>]) -> bool {
    (0..).zip(pages).all(|(index, ScannedPage { header, payload, .. })| {
        payload.is_some()
            && header.page_index.get() == index
            && header.page_count == pages.len() as u32
    })
}

fn parse_group(pages: &[ScannedPage<'_>], records: &mut Vec<(u64, Bytes)>) -> Option<Group> {
    let payloads: Vec<_> = pages.iter().filter_map(|page| page.payload).collect();
    let payload = Bytes::from(payloads.concat());
    let mut remainder = &payload[..];
    while !remainder.is_empty() {
        let (header, body) = RecordHeader::read_from_prefix(remainder).ok()?;
        let (record, tail) = body.split_at_checked(header.size.get() as usize)?;
        records.push((header.sequence.get(), payload.slice_ref(record)));
        remainder = tail;
    }
    let slots = pages.iter().map(|page| page.slot).collect();
    Some(Group { last_sequence: records.last()?.0, slots })
}
