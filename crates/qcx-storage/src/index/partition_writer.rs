//! Writes the missing partitions, one at a time and in steps of bounded size.

use super::catalog::IndexCatalog;
use super::merge::Merge;
use super::run::RunWriter;
use crate::disk::{Disk, PAGE_SIZE};
use parking_lot::Mutex;
use std::io;

pub const TEMPORARY_NAME: &str = "index-partition.tmp";
/// After a failed read, as from an unreachable archive, this many steps do nothing.
const BACKOFF_STEP_COUNT: u32 = 200;

#[derive(Default)]
pub struct PartitionWriter {
    merge: Option<Merge>,
    /// Set after each change of the catalog.
    pub is_check_due: bool,
    backoff_step_count: u32,
}

impl PartitionWriter {
    pub fn has_pending_writes(&self) -> bool {
        self.merge.is_some() || self.is_check_due
    }

    /// Merges about 1 MiB, unless an input is still being fetched. Fails only if a write does.
    pub fn write_step(
        &mut self,
        disk: &dyn Disk,
        catalog: &Mutex<IndexCatalog>,
        final_run_page_count: u64,
        min_free_bytes: u64,
    ) -> io::Result<()> {
        if self.backoff_step_count > 0 {
            self.backoff_step_count -= 1;
            return Ok(());
        }
        let Some(mut merge) = self.merge.take() else {
            return self.start_merge(disk, catalog, final_run_page_count, min_free_bytes);
        };
        match merge.read_step(disk) {
            Err((_, error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err((input, error)) => {
                if !crate::is_data_loss(&error) {
                    tracing::warn!(%error, "cannot read an input of an index partition");
                    (self.merge, self.backoff_step_count) = (Some(merge), BACKOFF_STEP_COUNT);
                    return Ok(());
                }
                // It fails for a run that a merge has replaced meanwhile, which is not damaged.
                _ = catalog.lock().handle_search_error(input, error);
                self.is_check_due = true;
                return disk.remove_file(TEMPORARY_NAME);
            }
            Ok(()) if merge.write_step()? => {
                let (file, _) = merge.into_output().publish_run(disk)?;
                catalog.lock().partitions.insert_file(file);
                self.is_check_due = true;
                return Ok(());
            }
            Ok(()) if disk.get_available_bytes()? < min_free_bytes => {
                return disk.remove_file(TEMPORARY_NAME);
            }
            Ok(()) => {}
        }
        self.merge = Some(merge);
        Ok(())
    }

    fn start_merge(
        &mut self,
        disk: &dyn Disk,
        catalog: &Mutex<IndexCatalog>,
        final_run_page_count: u64,
        min_free_bytes: u64,
    ) -> io::Result<()> {
        if !std::mem::take(&mut self.is_check_due) {
            return Ok(());
        }
        let plan = catalog.lock().plan_partition(final_run_page_count);
        let plan = plan.inspect_err(|error| tracing::warn!(%error, "cannot read an index listing"));
        let Ok(Some(((heights, partition), inputs))) = plan else { return Ok(()) };
        let page_counts = inputs
            .iter()
            .map(|input| input.page_count >> (partition.bit_count - input.partition.bit_count));
        let output_bytes = page_counts.sum::<u64>() * PAGE_SIZE as u64;
        if disk.get_available_bytes()?.saturating_sub(min_free_bytes) > output_bytes {
            let output = RunWriter::create(disk, TEMPORARY_NAME, heights, partition, None)?;
            self.merge = Some(Merge::for_partition(inputs, output));
        }
        Ok(())
    }
}
