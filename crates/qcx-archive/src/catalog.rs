//! The local record of what the archive holds, so that a restart does not depend on the archive.
//!
//! Each archived file has an empty marker file, named `<file>.archived-<size>`, until a `Listing`
//! replaces the markers of consecutive files.

use crate::ObjectDirectory;
use crate::object_directory::PROBE_TIMEOUT;
use parking_lot::Mutex;
use qcx_storage::disk::SegmentChange;
use qcx_storage::listing::{Listing, ListingKind};
use qcx_storage::names::FileName;
use qcx_storage::retention::read_retention_height;
use qcx_storage::{Disk, is_data_loss};
use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

const MARKER_INFIX: &str = ".archived-";
/// Exists once the markers include the files that were archived before this disk was created.
const IMPORTED_MARKER: &str = "archive.imported";
const FILES_PER_LISTING: usize = 512;

pub type FileSizes = BTreeMap<String, u64>;

const MAX_SAMPLE_SIZE: usize = 8;

#[derive(Debug)]
pub struct Catalog {
    local: Arc<dyn Disk>,
    /// Omits the files of the listings that are not opened yet.
    sizes: Mutex<FileSizes>,
    listings: Mutex<Vec<Listing>>,
    /// `None` until `verify_files` has checked the markers that existed at the start.
    segment_changes: Mutex<Option<Vec<SegmentChange>>>,
    /// The files that `verify_files` has removed. They return if their volume is mounted again.
    absent_files: Mutex<FileSizes>,
    /// Whether `import_files` found an empty directory, which may be a mount point.
    was_archive_empty: AtomicBool,
    /// Whether the latest request for an archived segment has failed.
    pub is_unreachable: AtomicBool,
    /// The highest height of `Disk::request_archive_copy`, or 0.
    pub copy_height: AtomicU64,
}

/// If not, the next start imports the archive's files.
pub fn is_archive_imported(local: &dyn Disk) -> bool {
    local.open_reader(IMPORTED_MARKER).is_ok()
}

/// Makes this start import a directory that has files, but not the newest known one. It is another
/// volume, and may hold batches that no peer has. A hung mount delays the start by `PROBE_TIMEOUT`.
pub fn detect_other_volume(local: &dyn Disk, archive: &ObjectDirectory) -> io::Result<()> {
    let Some((name, size)) = parse_markers(&local.list_files()?).pop_last() else { return Ok(()) };
    if !archive.is_local_directory() || !is_archive_imported(local) {
        return Ok(());
    }
    let (archive, (sender, receiver)) = (archive.clone(), std::sync::mpsc::channel());
    std::thread::Builder::new().name("archive-probe".into()).spawn(move || {
        sender.send(
            archive.find_file_size(&name).is_ok_and(|actual| actual != Some(size))
                && list_archived_files(&archive).is_ok_and(|files| !files.is_empty()),
        )
    })?;
    match receiver.recv_timeout(PROBE_TIMEOUT) {
        Ok(true) => local.remove_file(IMPORTED_MARKER),
        _ => Ok(()),
    }
}

pub fn is_marker(name: &str) -> bool {
    name == IMPORTED_MARKER || name.contains(MARKER_INFIX) || Listing::parse(name).is_some()
}

pub fn list_archived_files(archive: &ObjectDirectory) -> io::Result<FileSizes> {
    let mut files = archive.list_files()?;
    files.retain(|name, _| {
        FileName::parse(name).is_some_and(|file| file.get_end_height().is_some())
    });
    Ok(files)
}

pub fn is_prunable(name: &str, retention_height: u64) -> bool {
    FileName::parse(name).is_some_and(|file| file.is_prunable(retention_height))
}

fn parse_markers(names: &[String]) -> FileSizes {
    let sizes = names.iter().filter_map(|marker| {
        let (name, size) = marker.split_once(MARKER_INFIX)?;
        Some((name.to_owned(), size.parse().ok()?))
    });
    sizes.collect()
}

/// Returns the heights of the segments that the markers and listings of `local` name.
pub fn list_archived_heights(local: &dyn Disk) -> io::Result<RangeSet<u64>> {
    let names = local.list_files()?;
    let mut heights = FileName::collect_segment_heights(&parse_names(&parse_markers(&names)));
    let listings = names.iter().filter_map(|name| Listing::parse(name));
    let listings = listings.filter(|listing| listing.kind == ListingKind::Segments);
    heights.extend(listings.map(|listing| listing.heights));
    Ok(heights)
}

/// Returns the files that the markers and the intact listings of `local` name.
pub fn read_known_files(local: &Arc<dyn Disk>) -> io::Result<FileSizes> {
    let names = local.list_files()?;
    let listings = names.iter().filter_map(|name| Listing::parse(name));
    let entries = listings.flat_map(|listing| listing.read_entries(&**local).unwrap_or_default());
    Ok(entries.chain(parse_markers(&names)).collect())
}

pub fn parse_names(sizes: &FileSizes) -> Vec<FileName> {
    sizes.keys().filter_map(|name| FileName::parse(name)).collect()
}

/// Makes a stopped replica forget what its archive holds, until the next import.
pub fn remove_markers(local: &dyn Disk) -> io::Result<()> {
    local.remove_file(IMPORTED_MARKER)?;
    let names = local.list_files()?;
    names.iter().filter(|name| is_marker(name)).try_for_each(|name| local.remove_file(name))
}

/// Makes the markers of a stopped replica list exactly the files of `archive`.
pub fn replace_markers(local: Arc<dyn Disk>, archive: &ObjectDirectory) -> io::Result<()> {
    remove_markers(&*local)?;
    Catalog::read_markers(local)?.import_files(archive)
}

impl Catalog {
    pub fn read_markers(local: Arc<dyn Disk>) -> io::Result<Self> {
        let names = local.list_files()?;
        let listings = Vec::from_iter(names.iter().filter_map(|name| Listing::parse(name)));
        let sizes = parse_markers(&names);
        let segment_changes = (sizes.is_empty() && listings.is_empty()).then(Vec::new).into();
        Ok(Self {
            local,
            sizes: sizes.into(),
            listings: listings.into(),
            segment_changes,
            absent_files: Mutex::default(),
            was_archive_empty: false.into(),
            is_unreachable: false.into(),
            copy_height: 0.into(),
        })
    }

    pub fn get_listings(&self) -> Vec<Listing> {
        self.listings.lock().clone()
    }

    /// A damaged listing has no files. The next start then lists the archive again.
    pub fn open_listing(&self, listing: &Listing) -> io::Result<Vec<FileName>> {
        let entries = match listing.read_entries(&*self.local) {
            // All its files are pruned, so `verify_files` has removed it.
            Err(_) if !self.listings.lock().contains(listing) => Vec::new(),
            Err(error) if is_data_loss(&error) => {
                tracing::warn!(%listing, %error, "removing a damaged listing of archived files");
                self.local.remove_file(IMPORTED_MARKER)?;
                self.local.remove_file(&listing.to_string())?;
                self.listings.lock().retain(|other| other != listing);
                Vec::new()
            }
            result => result?,
        };
        let files = entries.iter().filter_map(|(name, _)| FileName::parse(name)).collect();
        let absent_files = self.absent_files.lock();
        let mut sizes = self.sizes.lock();
        for (name, size) in entries.into_iter().filter(|(name, _)| !absent_files.contains_key(name))
        {
            sizes.entry(name).or_insert(size);
        }
        Ok(files)
    }

    pub fn compact_markers(&self) -> io::Result<()> {
        for (name, size) in self.write_listings(&parse_markers(&self.local.list_files()?))? {
            self.local.remove_file(&format!("{name}{MARKER_INFIX}{size}"))?;
        }
        Ok(())
    }

    /// Returns the files that the new listings hold. No two listings of one kind overlap.
    fn write_listings(&self, files: &FileSizes) -> io::Result<FileSizes> {
        let (old_listings, mut listed_files) = (self.get_listings(), FileSizes::new());
        for kind in ListingKind::ALL {
            let (mut listing, mut entries) = (Listing { kind, heights: 0..0 }, Vec::new());
            for (name, &size) in files {
                let heights = FileName::parse(name).and_then(|file| kind.get_heights(file));
                let Some(Range { start, end }) = heights else { continue };
                let overlaps = |old: &Listing| {
                    old.kind == kind && old.heights.start < end && start < old.heights.end
                };
                if start < listing.heights.end || old_listings.iter().any(overlaps) {
                    continue;
                }
                if entries.is_empty() || start > listing.heights.end {
                    (listing.heights.start, entries) = (start, Vec::new());
                }
                listing.heights.end = end;
                entries.push((name.clone(), size));
                if entries.len() == FILES_PER_LISTING {
                    listing.write_entries(&*self.local, &entries)?;
                    self.listings.lock().push(listing.clone());
                    listed_files.extend(entries.drain(..));
                }
            }
        }
        Ok(listed_files)
    }

    /// Writes the markers of a new disk. Does nothing once it has succeeded.
    pub fn import_files(&self, archive: &ObjectDirectory) -> io::Result<()> {
        if is_archive_imported(&*self.local) {
            return Ok(());
        }
        let files = list_archived_files(archive)?;
        if files.is_empty() && archive.is_local_directory() {
            self.was_archive_empty.store(true, Ordering::Relaxed);
            return Ok(());
        }
        self.get_listings().iter().try_for_each(|listing| self.open_listing(listing).map(drop))?;
        let listed_files = self.write_listings(&files)?;
        self.sizes.lock().extend(listed_files);
        for (name, size) in files {
            if self.get_size(&name) != Some(size) {
                self.insert_file(name, size)?;
            }
        }
        self.local.open_writer(IMPORTED_MARKER).map(drop)
    }

    /// Returns whether the archive is large, and has its newest file and one of each of some listings
    /// that span its heights. It is then the right volume, and need not be listed before it is used.
    pub fn verify_sample(&self, archive: &ObjectDirectory) -> bool {
        let retention_height = read_retention_height(&*self.local).unwrap_or(1);
        let mut listings = self.get_listings();
        listings.retain(|listing| listing.heights.start >= retention_height);
        if listings.is_empty() || !is_archive_imported(&*self.local) {
            return false;
        }
        let sample = listings.iter().step_by(listings.len().div_ceil(MAX_SAMPLE_SIZE));
        let names = sample.map(|listing| Some(listing.read_entries(&*self.local).ok()?.pop()?.0));
        // `/ready` waits for these requests, so they share one round trip.
        std::thread::scope(|scope| {
            let checks = Vec::from_iter(names.chain(self.get_last_name().map(Some)).map(|name| {
                scope.spawn(|| name.is_some_and(|name| archive.check_file_exists(&name).is_ok()))
            }));
            checks.into_iter().all(|check| check.join().expect("a check does not panic"))
        })
    }

    /// Ends the wait for the first `verify_files`.
    pub fn accept_markers(&self) {
        self.segment_changes.lock().get_or_insert_default();
    }

    /// Removes the files that `archive` lacks, as after a prune or a move to another machine, and adds
    /// those that have returned. Unless only pruned files are absent, the next start imports it again.
    /// Returns whether the archive has lost all its files.
    pub fn verify_files(&self, archive: &ObjectDirectory) -> io::Result<bool> {
        let mut actual = archive.list_files()?;
        actual.retain(|name, _| FileName::parse(name).is_some());
        let retention_height = read_retention_height(&*self.local)?;
        let is_absent = |(name, size): &(String, u64)| actual.get(name) != Some(size);
        let is_required = |name: &String| !is_prunable(name, retention_height);
        let local_names = self.local.list_files()?;
        let markers = parse_markers(&local_names);
        let mut lost_files = FileSizes::from_iter(markers.into_iter().filter(is_absent));
        let (mut wrong_listings, mut pruned_listings) = (Vec::new(), Vec::new());
        for listing in self.get_listings() {
            let entries = match listing.read_entries(&*self.local) {
                Err(error) if is_data_loss(&error) => continue,
                result => result?,
            };
            if entries.iter().any(|entry| is_absent(entry) && is_required(&entry.0)) {
                wrong_listings.push(listing);
            } else if entries.iter().all(is_absent) {
                pruned_listings.push(listing);
            }
            lost_files.extend(entries.into_iter().filter(is_absent));
        }
        // A listing that stays still names its pruned files.
        lost_files.retain(|name, _| {
            !self.absent_files.lock().contains_key(name) || self.get_size(name).is_some()
        });
        let file_count = lost_files.keys().filter(|name| is_required(name)).count();
        if file_count > 0 {
            tracing::error!(file_count, "the archive lacks files; fetching them from peers");
        }
        let has_become_empty = actual.is_empty() && !lost_files.is_empty();
        if file_count > 0 || has_become_empty {
            self.local.remove_file(IMPORTED_MARKER)?;
        }
        self.absent_files.lock().extend(lost_files.clone());
        lost_files.keys().try_for_each(|name| self.remove_file(name))?;
        let segments = parse_names(&lost_files)
            .into_iter()
            .filter(|file| local_names.binary_search(&file.to_string()).is_err());
        let segments = segments.filter_map(|file| ListingKind::Segments.get_heights(file));
        self.segment_changes
            .lock()
            .get_or_insert_default()
            .extend(segments.map(SegmentChange::Lost));
        self.listings.lock().retain(|listing| !pruned_listings.contains(listing));
        (wrong_listings.iter().chain(&pruned_listings))
            .try_for_each(|listing| self.local.remove_file(&listing.to_string()))?;
        self.restore_files(&actual).map(|()| has_become_empty)
    }

    /// Adds the absent files that the listing `actual` has with their former sizes.
    fn restore_files(&self, actual: &FileSizes) -> io::Result<()> {
        let mut absent_files = self.absent_files.lock();
        for (name, size) in absent_files.extract_if(.., |name, _| actual.contains_key(name)) {
            if actual[&name] == size {
                let heights =
                    FileName::parse(&name).and_then(|file| ListingKind::Segments.get_heights(file));
                self.insert_file(name, size)?;
                self.segment_changes
                    .lock()
                    .get_or_insert_default()
                    .extend(heights.map(SegmentChange::Found));
            }
        }
        Ok(())
    }

    /// Requests one absent file, which costs less than a listing. `index` selects it.
    pub fn has_returned_file(&self, archive: &ObjectDirectory, index: usize) -> bool {
        let absent_files = self.absent_files.lock();
        // The oldest ones may be pruned for good, and must not delay the return of a volume.
        let name = match index % 2 {
            0 => absent_files.keys().next_back(),
            _ => absent_files.keys().nth(index / 2 % absent_files.len().max(1)),
        };
        let name = name.cloned();
        drop(absent_files);
        name.is_some_and(|name| archive.check_file_exists(&name).is_ok())
    }

    /// Returns the first archived segment that starts at or above `height`, with its size.
    pub fn find_segment(&self, height: u64) -> Option<(Range<u64>, u64)> {
        let parse_entry = |(name, size): (&String, &u64)| {
            let heights = ListingKind::Segments.get_heights(FileName::parse(name)?)?;
            (heights.start >= height).then_some((heights, *size))
        };
        let mut listings = self.get_listings();
        listings.retain(|it| it.kind == ListingKind::Segments && it.heights.end > height);
        listings.sort_by_key(|listing| listing.heights.start);
        let listed = listings.iter().find_map(|listing| {
            let entries = listing.read_entries(&*self.local).ok()?;
            let absent_files = self.absent_files.lock();
            let mut entries = entries.iter().filter(|(name, _)| !absent_files.contains_key(name));
            entries.find_map(|(name, size)| parse_entry((name, size)))
        });
        let marked = self.sizes.lock().range(format!("{height:014}")..).find_map(parse_entry);
        listed.into_iter().chain(marked).min_by_key(|(heights, _)| heights.start)
    }

    pub fn report_damage(&self, segment: Range<u64>, heights: Range<u64>) {
        let change = SegmentChange::Damaged { segment, heights };
        self.segment_changes.lock().get_or_insert_default().push(change);
    }

    /// An empty mount point must not receive the only copy of `name`. A volume that was mounted after
    /// the start may hold the chain from before a recovery that only a start finds unrecorded.
    pub fn check_upload_target(&self, archive: &ObjectDirectory, name: &str) -> io::Result<()> {
        if let Some(last_name) = self.get_last_name() {
            return archive.check_file_exists(&last_name);
        }
        if self.was_archive_empty.load(Ordering::Relaxed)
            && list_archived_files(archive)?.keys().any(|other| other != name)
        {
            return Err(io::Error::other(
                "the archive was empty at the start and now has files; restart the node to import them",
            ));
        }
        Ok(())
    }

    pub fn take_segment_changes(&self) -> Option<Vec<SegmentChange>> {
        let is_reachable = !self.is_unreachable.load(Ordering::Relaxed);
        self.segment_changes.lock().as_mut().filter(|_| is_reachable).map(std::mem::take)
    }

    /// Reads the archive's listing without writing markers.
    pub fn load_files(&self, archive: &ObjectDirectory) -> io::Result<()> {
        list_archived_files(archive).map(|sizes| *self.sizes.lock() = sizes)
    }

    /// Adds the files that another process has archived since `load_files`.
    pub fn load_new_markers(&self) -> io::Result<()> {
        let (names, mut listings) = (self.local.list_files()?, self.listings.lock());
        self.sizes.lock().extend(parse_markers(&names));
        for listing in names.iter().filter_map(|name| Listing::parse(name)) {
            if !listings.contains(&listing) {
                self.sizes.lock().extend(listing.read_entries(&*self.local)?);
                listings.push(listing);
            }
        }
        Ok(())
    }

    pub fn list_names(&self) -> Vec<String> {
        self.sizes.lock().keys().cloned().collect()
    }

    /// Returns the heights of the archived index runs.
    pub fn list_index_heights(&self) -> RangeSet<u64> {
        let kind = ListingKind::IndexRuns;
        let listings = self.get_listings().into_iter().filter(|listing| listing.kind == kind);
        let names = self.list_names().into_iter().filter(|name| name.ends_with(".index"));
        let runs = names.filter_map(|name| kind.get_heights(FileName::parse(&name)?));
        listings.map(|listing| listing.heights).chain(runs).collect()
    }

    pub fn get_last_name(&self) -> Option<String> {
        self.sizes.lock().keys().next_back().cloned()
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StorageLocation;
    use qcx_storage::MemoryDisk;

    #[test]
    fn volume_that_is_mounted_after_the_start_receives_no_upload() {
        let directory = tempfile::tempdir().unwrap();
        let location = StorageLocation::Directory(directory.path().into());
        let archive = ObjectDirectory::open(&location, "group").unwrap();
        let catalog = Catalog::read_markers(Arc::new(MemoryDisk::new())).unwrap();
        let [old_name, new_name] =
            [1..9, 1..5].map(|heights| FileName::SealedSegment { heights }.to_string());
        catalog.import_files(&archive).unwrap();
        catalog.check_upload_target(&archive, &new_name).unwrap();
        archive.upload_file(&old_name, &bytes::Bytes::from("records"), |_| Ok(())).unwrap();
        catalog.check_upload_target(&archive, &new_name).unwrap_err();
    }
}
