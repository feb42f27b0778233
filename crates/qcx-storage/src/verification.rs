//! Reads a whole file and verifies every checksum in it.

use crate::disk::FileReader;
use crate::frame::{is_data_loss, parse_frame};
use crate::names::FileName;
use crate::record_file::RecordReader;
use rangemap::RangeSet;
use std::io;
use std::sync::Arc;

pub struct Verification {
    pub is_intact: bool,
    /// The heights of a segment's intact records.
    pub intact_heights: RangeSet<u64>,
    /// The height after a segment's last record, intact or not, or after a checkpoint. Otherwise 0.
    pub end_height: u64,
}

pub fn verify_file(name: &FileName, file: Arc<dyn FileReader>) -> io::Result<Verification> {
    let (mut intact_heights, mut end_height) = (RangeSet::new(), 0);
    let verify_frame = |number| {
        let bytes = file.read_range(0, file.get_size()? as usize);
        is_readable(bytes.and_then(|bytes| parse_frame(&bytes, number).map(drop)))
    };
    let is_intact = match *name {
        FileName::OpenSegment { first_height } => {
            let mut reader = RecordReader::new(file, first_height..first_height)?;
            reader.continue_scan()?;
            intact_heights.extend(Some(reader.numbers()).filter(|heights| !heights.is_empty()));
            end_height = reader.get_written_numbers().end;
            end_height == reader.numbers().end
        }
        FileName::SealedSegment { ref heights } => {
            intact_heights = find_intact_records(&RecordReader::new(file, heights.clone())?)?;
            end_height = heights.end;
            intact_heights.gaps(heights).next().is_none()
        }
        FileName::Checkpoint { height, record_count }
        | FileName::RetainedCheckpoint { height, record_count } => {
            end_height = height + 1;
            let numbers = find_intact_records(&RecordReader::new(file, 0..record_count)?)?;
            numbers.gaps(&(0..record_count)).next().is_none()
        }
        FileName::IndexRun { .. } | FileName::IndexPartition { .. } => {
            is_readable(crate::index::verify_run(&*file, name))?
        }
        FileName::CommitteeChain { epoch } => verify_frame(epoch)?,
        FileName::RetentionHeight { height } => verify_frame(height)?,
        FileName::FinalState => verify_frame(crate::final_state::FRAME_NUMBER)?,
    };
    Ok(Verification { is_intact, intact_heights, end_height })
}

fn is_readable<T>(result: io::Result<T>) -> io::Result<bool> {
    match result {
        Err(error) if is_data_loss(&error) => Ok(false),
        result => result.map(|_| true),
    }
}

fn find_intact_records(reader: &RecordReader) -> io::Result<RangeSet<u64>> {
    let mut numbers = RangeSet::new();
    for number in reader.numbers() {
        numbers.extend(is_readable(reader.read_record(number))?.then_some(number..number + 1));
    }
    Ok(numbers)
}
