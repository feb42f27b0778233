//! File names. They describe the contents, so a restart opens no complete file.

use crate::Disk;
use rangemap::RangeSet;
use std::ops::Range;
use std::{fmt, io};

/// Index runs of at least this many pages (512 MiB) are not replaced by a merge.
pub(crate) const FINAL_RUN_PAGE_COUNT: u64 = 1 << 17;

/// Bounds the levels and the files that a name can make the index consider.
const MAX_PARTITION_LEVEL: u64 = 8;
const MAX_PARTITION_BIT_COUNT: u64 = 32;

/// The fingerprints whose highest `bit_count` bits equal `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    /// 0 for an index run, and otherwise one more than that of the files that it was merged from.
    pub level: u32,
    pub bit_count: u32,
    pub index: u64,
}

impl Partition {
    /// That of an index run, which has all fingerprints.
    pub const WHOLE: Self = Self { level: 0, bit_count: 0, index: 0 };
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileName {
    OpenSegment { first_height: u64 },
    SealedSegment { heights: Range<u64> },
    IndexRun { heights: Range<u64>, page_count: u64 },
    IndexPartition { heights: Range<u64>, partition: Partition, page_count: u64 },
    Checkpoint { height: u64, record_count: u64 },
    RetainedCheckpoint { height: u64, record_count: u64 },
    CommitteeChain { epoch: u64 },
    FinalState,
    RetentionHeight { height: u64 },
}

impl FileName {
    pub fn parse(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let numbers: Vec<u64> =
            stem.split('-').map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let parsed = match (extension, &numbers[..]) {
            ("open", &[first_height]) => Self::OpenSegment { first_height },
            ("history", &[start, end]) if start < end => {
                Self::SealedSegment { heights: start..end }
            }
            ("index", &[start, end, page_count]) if start < end => {
                Self::IndexRun { heights: start..end, page_count }
            }
            (
                "partition",
                &[
                    start,
                    end,
                    level @ 1..=MAX_PARTITION_LEVEL,
                    bit_count @ ..=MAX_PARTITION_BIT_COUNT,
                    index,
                    page_count,
                ],
            ) if start < end && index >> bit_count == 0 => {
                let partition =
                    Partition { level: level as u32, bit_count: bit_count as u32, index };
                Self::IndexPartition { heights: start..end, partition, page_count }
            }
            ("checkpoint", &[height, record_count]) => Self::Checkpoint { height, record_count },
            ("retained", &[height, record_count]) => {
                Self::RetainedCheckpoint { height, record_count }
            }
            ("committee", &[epoch]) => Self::CommitteeChain { epoch },
            ("retention", &[height]) => Self::RetentionHeight { height },
            ("state", &[0]) => Self::FinalState,
            _ => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// Returns the recognized files. Those of one kind are in ascending order of height.
    pub fn list_files(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        Ok(disk.list_files()?.iter().filter_map(|name| Self::parse(name)).collect())
    }

    /// Returns the heights in ascending order.
    pub fn list_checkpoint_heights(disk: &dyn Disk) -> io::Result<Vec<u64>> {
        let heights = Self::list_files(disk)?.into_iter().filter_map(|name| match name {
            Self::Checkpoint { height, .. } => Some(height),
            _ => None,
        });
        Ok(heights.collect())
    }

    /// Returns the heights of a sealed segment or an index file.
    pub fn get_heights(&self) -> Option<&Range<u64>> {
        match self {
            Self::SealedSegment { heights }
            | Self::IndexRun { heights, .. }
            | Self::IndexPartition { heights, .. } => Some(heights),
            Self::OpenSegment { .. }
            | Self::Checkpoint { .. }
            | Self::RetainedCheckpoint { .. }
            | Self::CommitteeChain { .. }
            | Self::RetentionHeight { .. }
            | Self::FinalState => None,
        }
    }

    /// Returns the height after a sealed segment, an index file or a retained checkpoint.
    pub fn get_end_height(&self) -> Option<u64> {
        match self {
            Self::RetainedCheckpoint { height, .. } => Some(height.saturating_add(1)),
            _ => self.get_heights().map(|heights| heights.end),
        }
    }

    /// Returns the first height of a segment.
    pub fn get_first_batch_height(&self) -> Option<u64> {
        match self {
            Self::OpenSegment { first_height } => Some(*first_height),
            Self::SealedSegment { heights } => Some(heights.start),
            _ => None,
        }
    }

    /// Returns the heights of the sealed segments among `files`.
    pub fn collect_segment_heights(files: &[Self]) -> RangeSet<u64> {
        let segments = files.iter().filter(|file| matches!(file, Self::SealedSegment { .. }));
        segments.filter_map(Self::get_heights).cloned().collect()
    }

    /// Returns the epoch of the latest committee file among `files`, or 0.
    pub fn find_committee_epoch(files: &[Self]) -> u64 {
        let epochs = files.iter().filter_map(|file| match file {
            Self::CommitteeChain { epoch } => Some(*epoch),
            _ => None,
        });
        epochs.max().unwrap_or(0)
    }

    /// Whether the name shows that the file holds nothing from `end_height` on.
    pub fn is_below(&self, end_height: u64) -> bool {
        match self {
            Self::OpenSegment { .. } => false,
            Self::Checkpoint { height, .. } | Self::RetentionHeight { height } => {
                *height < end_height
            }
            _ => self.get_end_height().is_none_or(|height| height <= end_height),
        }
    }

    /// Whether a replica whose first required batch is at `retention_height` can do without the file.
    pub fn is_prunable(&self, retention_height: u64) -> bool {
        self.get_end_height().is_some_and(|height| height <= retention_height)
    }

    /// Whether history suffices to compute the file's contents.
    pub fn is_derived(&self) -> bool {
        matches!(
            self,
            Self::IndexRun { .. }
                | Self::IndexPartition { .. }
                | Self::Checkpoint { .. }
                | Self::RetainedCheckpoint { .. }
                | Self::RetentionHeight { .. }
        )
    }

    /// Whether the file is kept unchanged forever, so that it can move to an archive.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::SealedSegment { .. }
            | Self::IndexPartition { .. }
            | Self::RetainedCheckpoint { .. } => true,
            Self::IndexRun { page_count, .. } => *page_count >= FINAL_RUN_PAGE_COUNT,
            Self::OpenSegment { .. }
            | Self::Checkpoint { .. }
            | Self::CommitteeChain { .. }
            | Self::RetentionHeight { .. }
            | Self::FinalState => false,
        }
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OpenSegment { first_height } => write!(formatter, "{first_height:014}.open"),
            Self::SealedSegment { heights: Range { start, end } } => {
                write!(formatter, "{start:014}-{end:014}.history")
            }
            Self::IndexRun { heights: Range { start, end }, page_count } => {
                write!(formatter, "{start:014}-{end:014}-{page_count}.index")
            }
            Self::IndexPartition { heights: Range { start, end }, partition, page_count } => {
                let Partition { level, bit_count, index } = partition;
                write!(
                    formatter,
                    "{start:014}-{end:014}-{level}-{bit_count}-{index}-{page_count}.partition"
                )
            }
            Self::FinalState => write!(formatter, "{:014}.state", 0),
            Self::RetentionHeight { height } => write!(formatter, "{height:014}.retention"),
            Self::CommitteeChain { epoch } => write!(formatter, "{epoch:014}.committee"),
            Self::Checkpoint { height, record_count } => {
                write!(formatter, "{height:014}-{record_count}.checkpoint")
            }
            Self::RetainedCheckpoint { height, record_count } => {
                write!(formatter, "{height:014}-{record_count}.retained")
            }
        }
    }
}
