//! Listings of archived files. One stands for many files with consecutive heights, and is read only
//! when one of them is needed, so a restart does not enumerate old history.

use crate::Disk;
use crate::frame::{parse_frame, write_frame_file};
use crate::names::FileName;
use std::ops::Range;
use std::{fmt, io};

const TEMPORARY_NAME: &str = "listing.tmp";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListingKind {
    Segments,
    IndexRuns,
}

impl ListingKind {
    pub const ALL: [Self; 2] = [Self::Segments, Self::IndexRuns];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Segments => ".history-listing",
            Self::IndexRuns => ".index-listing",
        }
    }

    /// Returns the heights of `file` if it is of this kind.
    pub fn get_heights(self, file: FileName) -> Option<Range<u64>> {
        match (self, file) {
            (Self::Segments, FileName::SealedSegment { heights })
            | (Self::IndexRuns, FileName::IndexRun { heights, .. }) => Some(heights),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub kind: ListingKind,
    /// The listed files cover all of these.
    pub heights: Range<u64>,
}

impl Listing {
    pub fn parse(name: &str) -> Option<Self> {
        ListingKind::ALL.into_iter().find_map(|kind| {
            let (start, end) = name.strip_suffix(kind.get_extension())?.split_once('-')?;
            let heights = start.parse().ok()?..end.parse().ok()?;
            (heights.start < heights.end).then_some(Self { kind, heights })
        })
    }

    /// `files` has names and sizes. The listing is durable on return.
    pub fn write_entries(&self, disk: &dyn Disk, files: &[(String, u64)]) -> io::Result<()> {
        let lines: Vec<_> = files.iter().map(|(name, size)| format!("{name} {size}")).collect();
        let payload = lines.join("\n");
        write_frame_file(disk, TEMPORARY_NAME, self.heights.start, payload.as_bytes())?;
        disk.rename_file(TEMPORARY_NAME, &self.to_string())
    }

    pub fn read_entries(&self, disk: &dyn Disk) -> io::Result<Vec<(String, u64)>> {
        let contents = disk.read_file(&self.to_string())?;
        let text = String::from_utf8_lossy(parse_frame(&contents, self.heights.start)?);
        let entries = text.lines().filter_map(|line| {
            let (name, size) = line.split_once(' ')?;
            Some((name.to_owned(), size.parse().ok()?))
        });
        Ok(entries.collect())
    }
}

impl fmt::Display for Listing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.heights;
        write!(formatter, "{start:014}-{end:014}{}", self.kind.get_extension())
    }
}

/// The listings of one kind that a store has not read yet.
pub(crate) struct UnreadListings(Vec<Listing>);

impl UnreadListings {
    pub fn new(disk: &dyn Disk, kind: ListingKind) -> Self {
        Self(disk.get_listings().into_iter().filter(|listing| listing.kind == kind).collect())
    }

    pub fn iter_heights(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|listing| listing.heights.clone())
    }

    /// Returns the heights and files of the listing that covers `height`, if it was unread.
    pub fn take_listing(
        &mut self,
        disk: &dyn Disk,
        height: u64,
    ) -> io::Result<Option<(Range<u64>, Vec<FileName>)>> {
        let Some(index) = self.0.iter().position(|listing| listing.heights.contains(&height))
        else {
            return Ok(None);
        };
        let files = disk.open_listing(&self.0[index])?;
        Ok(Some((self.0.swap_remove(index).heights, files)))
    }
}
