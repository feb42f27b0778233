//! Takes the files below the retention height out of a replica's directory and archive.

use crate::ObjectDirectory;
use crate::backup::{compute_hash, format_object_name};
use crate::catalog::{is_prunable, list_archived_files};
use qcx_storage::Disk;
use qcx_storage::disk::FileReader;
use qcx_storage::names::FileName;
use qcx_storage::retention::read_retention_height;
use qcx_storage::verification::verify_file;
use serde::Serialize;
use std::io;
use std::sync::Arc;

pub enum Disposal<T> {
    /// Only counts the files.
    Keep,
    MoveTo(T),
    Delete,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PruneSummary {
    pub retention_height: u64,
    pub file_count: u64,
    pub byte_count: u64,
    /// The files whose name the destination already had, with other contents. It keeps both.
    pub conflict_count: u64,
}

/// The node may be running. An interrupted call can be repeated.
pub fn prune_files(
    local: &dyn Disk,
    archive: Option<&ObjectDirectory>,
    disposal: &Disposal<ObjectDirectory>,
) -> io::Result<PruneSummary> {
    if let (Some(archive), Disposal::MoveTo(destination)) = (archive, disposal) {
        check_distinct(archive, destination)?;
    }
    let retention_height = read_retention_height(local)?;
    let mut summary = PruneSummary { retention_height, ..PruneSummary::default() };
    // Returns whether to remove the file.
    let mut dispose_file = |name: &str, file: Arc<dyn FileReader>| {
        summary.file_count += 1;
        summary.byte_count += file.get_size()?;
        if let Disposal::MoveTo(destination) = disposal {
            summary.conflict_count += u64::from(copy_file(name, file, destination)?);
        }
        io::Result::Ok(!matches!(disposal, Disposal::Keep))
    };
    for name in local.list_files()?.into_iter().filter(|name| is_prunable(name, retention_height)) {
        match local.open_reader(&name) {
            // The node has archived it meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => {
                if dispose_file(&name, file?.into())? {
                    local.remove_file(&name)?;
                }
            }
        }
    }
    let Some(archive) = archive else { return Ok(summary) };
    let mut files = list_archived_files(archive)?;
    // By its last file, the node recognizes that the archive is mounted.
    files.pop_last();
    for (name, size) in files.into_iter().filter(|(name, _)| is_prunable(name, retention_height)) {
        if dispose_file(&name, Arc::new(archive.open_reader(&name, size)))? {
            archive.remove_file(&name)?;
        }
    }
    Ok(summary)
}

/// Two paths or URLs can name one location, in which a move would delete its only copy.
fn check_distinct(archive: &ObjectDirectory, destination: &ObjectDirectory) -> io::Result<()> {
    const PROBE_NAME: &str = "prune.probe";
    destination.upload_file(PROBE_NAME, &bytes::Bytes::from("probe"), |_| Ok(()))?;
    let size = archive.find_file_size(PROBE_NAME);
    destination.remove_file(PROBE_NAME)?;
    size?.map_or(Ok(()), |_| Err(io::Error::other("the destination is the node's archive")))
}

/// Returns whether `destination` had other contents under `name`. An intact `file` then takes the
/// name, and the other version is kept as `<name>.<hash>`.
fn copy_file(
    name: &str,
    file: Arc<dyn FileReader>,
    destination: &ObjectDirectory,
) -> io::Result<bool> {
    let hash_object = |name: &str, size| compute_hash(&destination.open_reader(name, size));
    let (hash, mut object_name) = (compute_hash(&*file)?, name.to_owned());
    let old_hash =
        destination.find_file_size(name)?.map(|size| hash_object(name, size)).transpose()?;
    let conflicting_hash = old_hash.filter(|old_hash| *old_hash != hash);
    if let Some(old_hash) = &conflicting_hash {
        let file_name = FileName::parse(name).expect("only a replica's file is prunable");
        match verify_file(&file_name, file.clone())?.is_intact {
            true => destination.rename_file(name, &format_object_name(name, old_hash))?,
            false => object_name = format_object_name(name, &hash),
        }
    }
    destination.upload_file(&object_name, &*file, |_| Ok(()))?;
    if hash_object(&object_name, file.get_size()?)? != hash {
        return Err(io::Error::other(format!("the copy of {name} differs from the file")));
    }
    Ok(conflicting_hash.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StorageLocation;
    use qcx_storage::MemoryDisk;

    #[test]
    fn small_index_files_are_deleted() {
        let (local, directory) = (MemoryDisk::new(), tempfile::tempdir().unwrap());
        let location = StorageLocation::Directory(directory.path().into());
        let archive = ObjectDirectory::open(&location, "group").unwrap();
        let names =
            [1..5, 5..9].map(|heights| FileName::IndexRun { heights, page_count: 1 }.to_string());
        for name in &names {
            archive.upload_file(name, &bytes::Bytes::from("page"), |_| Ok(())).unwrap();
            local.open_writer(name).unwrap();
        }
        qcx_storage::retention::write_retention_height(&local, 5).unwrap();
        let summary = prune_files(&local, Some(&archive), &Disposal::Delete).unwrap();
        assert_eq!(summary.file_count, 2);
        assert_eq!(Vec::from_iter(archive.list_files().unwrap().into_keys()), names[1..]);
        assert_eq!(names.map(|name| local.open_reader(&name).is_ok()), [false, true]);
    }
}
