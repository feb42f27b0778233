//! The local record of what the archive holds, so that a restart does not depend on the archive.
//!
//! Each archived file has an empty marker file, named `<file>.archived-<size>`.

use crate::ObjectDirectory;
use parking_lot::Mutex;
use qcx_storage::Disk;
use qcx_storage::names::FileName;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

const MARKER_INFIX: &str = ".archived-";
/// Exists once the markers include the files that were archived before this disk was created.
const IMPORTED_MARKER: &str = "archive.imported";

#[derive(Debug)]
pub struct Catalog {
    local: Arc<dyn Disk>,
    sizes: Mutex<BTreeMap<String, u64>>,
}

pub fn is_marker(name: &str) -> bool {
    name == IMPORTED_MARKER || name.contains(MARKER_INFIX)
}

fn list_archived_files(archive: &ObjectDirectory) -> io::Result<BTreeMap<String, u64>> {
    let mut files = archive.list_files()?;
    files.retain(|name, _| FileName::parse(name).is_some_and(|name| name.is_permanent()));
    Ok(files)
}

impl Catalog {
    pub fn read_markers(local: Arc<dyn Disk>) -> io::Result<Self> {
        let sizes = local.list_files()?.into_iter().filter_map(|marker| {
            let (name, size) = marker.split_once(MARKER_INFIX)?;
            Some((name.to_owned(), size.parse().ok()?))
        });
        Ok(Self { local, sizes: Mutex::new(sizes.collect()) })
    }

    /// Writes the markers of a new disk. Does nothing once it has succeeded.
    pub fn import_files(&self, archive: &ObjectDirectory) -> io::Result<()> {
        if self.local.open_reader(IMPORTED_MARKER).is_ok() {
            return Ok(());
        }
        for (name, size) in list_archived_files(archive)? {
            self.insert_file(name, size)?;
        }
        self.local.open_writer(IMPORTED_MARKER).map(drop)
    }

    /// Reads the archive's listing without writing markers.
    pub fn reload_files(&self, archive: &ObjectDirectory) -> io::Result<()> {
        list_archived_files(archive).map(|sizes| *self.sizes.lock() = sizes)
    }

    pub fn list_names(&self) -> Vec<String> {
        self.sizes.lock().keys().cloned().collect()
    }

    pub fn get_size(&self, name: &str) -> Option<u64> {
        self.sizes.lock().get(name).copied()
    }

    pub fn insert_file(&self, name: String, size: u64) -> io::Result<()> {
        self.remove_file(&name)?;
        self.local.open_writer(&format!("{name}{MARKER_INFIX}{size}"))?.sync_data()?;
        self.sizes.lock().insert(name, size);
        Ok(())
    }

    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        let size = self.sizes.lock().remove(name);
        size.map_or(Ok(()), |size| self.local.remove_file(&format!("{name}{MARKER_INFIX}{size}")))
    }
}
