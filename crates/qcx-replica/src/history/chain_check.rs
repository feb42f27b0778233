//! Finds stored batches that a disaster recovery has abandoned, without a record of that recovery.
//!
//! Only the batches that were stored before the start can be abandoned, and a batch that replaces
//! or follows one has a later epoch. So the hash chain is compared only where the epoch changes.

use super::store::{BatchStore, ignore_read_error};
use qcx_protocol::Height;
use qcx_protocol::header::Header;
use rangemap::RangeSet;
use std::io;
use std::ops::Range;

pub struct ChainCheck {
    initial_heights: RangeSet<Height>,
    /// The initial heights whose link to the next height is not checked.
    unchecked_links: RangeSet<Height>,
    /// The links among which a bisection has found a change of epoch, lowest last.
    bisected_links: Vec<Range<Height>>,
    /// A header of the replica's chain that is not compared with the stored one yet.
    expected_header: Option<Header>,
}

fn describe_mismatch(height: Height) -> io::Error {
    io::Error::other(format!(
        "the stored batches leave the group's chain at or before height {height}, so the backup or \
         archive holds a chain that a disaster recovery has abandoned. If the other nodes are ready, \
         move the group's directory away, and either copy recoveries.toml from another operator or use \
         an empty archive. If they report this error too, keep the directory and use an empty archive"
    ))
}

fn read_header(store: &BatchStore, height: Height) -> Option<Header> {
    ignore_read_error(store.history.read_certificate(height)).map(|(signed, _)| signed.header)
}

impl ChainCheck {
    pub fn new(initial_heights: RangeSet<Height>) -> Self {
        let unchecked_links = initial_heights.clone();
        Self { initial_heights, unchecked_links, bisected_links: Vec::new(), expected_header: None }
    }

    /// `header` is from execution or a checkpoint.
    pub fn expect_header(&mut self, header: Header) {
        if self.initial_heights.contains(&header.height) {
            self.expected_header = Some(header);
        }
    }

    /// Returns whether all stored batches are checked. If not, a read has failed or would block.
    pub fn check_batches(&mut self, store: &BatchStore) -> io::Result<bool> {
        if let Some(expected) = self.expected_header {
            match read_header(store, expected.height) {
                Some(header) if header != expected => return Err(describe_mismatch(header.height)),
                None if store.records.contains_height(expected.height) => return Ok(false),
                _ => self.expected_header = None,
            }
        }
        while let Some(links) = self.bisected_links.pop().or_else(|| self.find_links(store)) {
            let heights = [links.start, links.end];
            let [Some(first), Some(last)] = heights.map(|height| read_header(store, height)) else {
                if heights.iter().all(|&height| store.records.contains_height(height)) {
                    self.bisected_links.push(links);
                }
                return Ok(false);
            };
            if first.epoch == last.epoch || last.parent == first.compute_digest() {
                self.unchecked_links.remove(links);
            } else if links.start + 1 == links.end {
                return Err(describe_mismatch(links.end));
            } else {
                let middle = links.start.midpoint(links.end);
                self.bisected_links.extend([middle..links.end, links.start..middle]);
            }
        }
        Ok(true)
    }

    /// Returns unchecked links between stored batches.
    fn find_links(&self, store: &BatchStore) -> Option<Range<Height>> {
        let stored_heights = store.records.stored_heights();
        stored_heights.iter().find_map(|stored| {
            (self.unchecked_links.overlapping(stored))
                .map(|links| links.start.max(stored.start)..links.end.min(stored.end - 1))
                .find(|links| !links.is_empty())
        })
    }
}
