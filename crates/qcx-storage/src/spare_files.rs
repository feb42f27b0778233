//! Obsolete files that new ones overwrite. Freeing blocks makes the file system discard them, which
//! can block the device, and so the write-ahead log, for hundreds of milliseconds.

use crate::disk::{Disk, FileWriter};
use std::io;

pub(crate) struct SpareFiles {
    extension: &'static str,
    /// The size of the file in each slot. A slot's index is its file's stem.
    sizes: Vec<Option<u64>>,
}

impl SpareFiles {
    pub fn open(disk: &dyn Disk, extension: &'static str, slot_count: usize) -> io::Result<Self> {
        let mut spares = Self { extension, sizes: vec![None; slot_count] };
        let names = disk.list_files()?;
        for slot in 0..slot_count {
            let name = spares.get_file_name(slot);
            if names.binary_search(&name).is_ok() {
                spares.sizes[slot] = Some(disk.open_reader(&name)?.get_size()?);
            }
        }
        Ok(spares)
    }

    fn get_file_name(&self, slot: usize) -> String {
        format!("{slot}.{}", self.extension)
    }

    /// Keeps the file as a spare, or removes it if it has a reader or no slot is free.
    pub fn retire_file(&mut self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        if let Some(slot) = self.sizes.iter().position(Option::is_none)
            && let Ok(size) = disk.open_reader(name).and_then(|file| file.get_size())
            && disk.rename_unread_file(name, &self.get_file_name(slot))?
        {
            self.sizes[slot] = Some(size);
            return Ok(());
        }
        disk.remove_file(name)
    }

    /// Opens `name` with arbitrary initial contents: those of a spare within a factor of 2 of
    /// `expected_size`, if there is one.
    pub fn create_file(
        &mut self,
        disk: &dyn Disk,
        name: &str,
        expected_size: u64,
    ) -> io::Result<Box<dyn FileWriter>> {
        let candidates = self.sizes.iter().enumerate().filter_map(|(slot, size)| {
            let size =
                size.filter(|size| (expected_size / 2..=2 * expected_size).contains(size))?;
            Some((size.abs_diff(expected_size), slot))
        });
        if let Some((_, slot)) = candidates.min() {
            self.sizes[slot] = None;
            match disk.rename_file(&self.get_file_name(slot), name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        } else if self.sizes.iter().all(Option::is_some) {
            self.remove_all(disk)?;
        }
        disk.open_writer(name)
    }

    pub fn remove_all(&mut self, disk: &dyn Disk) -> io::Result<()> {
        (0..self.sizes.len()).try_for_each(|slot| match self.sizes[slot].take() {
            Some(_) => disk.remove_file(&self.get_file_name(slot)),
            None => Ok(()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{DirectoryDisk, MemoryDisk, PAGE_SIZE, PageBuffer};

    fn create_page_file(spares: &mut SpareFiles, disk: &dyn Disk, name: &str, byte: u8) {
        let mut page = PageBuffer::default();
        page.append_bytes(&[byte; PAGE_SIZE]);
        spares.create_file(disk, name, PAGE_SIZE as u64).unwrap().write_pages(0, &page).unwrap();
    }

    #[test]
    fn only_a_file_without_readers_is_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let real_disk = DirectoryDisk::open(directory.path()).unwrap();
        for disk in [&real_disk as &dyn Disk, &MemoryDisk::new()] {
            let mut spares = SpareFiles::open(disk, "spare", 2).unwrap();
            create_page_file(&mut spares, disk, "a", 1);
            let reader = disk.open_reader("a").unwrap();
            spares.retire_file(disk, "a").unwrap();
            create_page_file(&mut spares, disk, "b", 2);
            assert_eq!(reader.read_range(0, 1).unwrap(), [1]);

            spares.retire_file(disk, "b").unwrap();
            assert_eq!(disk.list_files().unwrap(), ["0.spare"]);
            let mut reopened = SpareFiles::open(disk, "spare", 2).unwrap();
            create_page_file(&mut reopened, disk, "c", 3);
            assert_eq!(disk.list_files().unwrap(), ["c"]);
        }
    }
}
