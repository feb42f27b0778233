//! A replica serves a backfill from files whose reads would block, like those of an archive.

use crate::chain::{CONTEXTS, Chain};
use crate::driver::{Driver, TICK};
use qcx_protocol::OperatorId;
use qcx_replica::history::*;
use qcx_replica::{Effect, PeerMessage};
use qcx_storage::disk::{FileReader, FileWriter};
use qcx_storage::{Disk, MemoryDisk};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

#[derive(Debug)]
pub struct BlockingDisk {
    pub inner: MemoryDisk,
    pub is_blocked: AtomicBool,
    pub error_kind: io::ErrorKind,
}

impl Disk for BlockingDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn open_reader(&self, name: &str) -> io::Result<Box<dyn FileReader>> {
        if name.ends_with(".history") && self.is_blocked.load(Ordering::Relaxed) {
            return Err(self.error_kind.into());
        }
        self.inner.open_reader(name)
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        self.inner.open_writer(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

fn list_response_sizes(effects: Vec<Effect>) -> Vec<usize> {
    Vec::from_iter(effects.into_iter().filter_map(|effect| match effect {
        Effect::SendToPeer(_, _, PeerMessage::History(response)) => match response {
            HistoryMessage::Batches { records, .. } => Some(records.len()),
            HistoryMessage::Headers { headers, .. } => Some(headers.len()),
            _ => None,
        },
        _ => None,
    }))
}

#[test]
fn backfill_response_waits_for_the_archive_until_a_timeout() {
    check_responses(io::ErrorKind::WouldBlock, &[(1000, &[2]), (11_000, &[])]);
}

#[test]
fn failed_read_is_not_answered_as_an_absent_batch() {
    check_responses(io::ErrorKind::Other, &[(1000, &[])]);
}

fn check_responses(error_kind: io::ErrorKind, cases: &[(u32, &[usize])]) {
    let disk =
        Arc::new(BlockingDisk { inner: MemoryDisk::new(), is_blocked: false.into(), error_kind });
    let config = HistoryConfig { segment_bytes: 1, min_free_bytes: 0, ..HistoryConfig::default() };
    let mut history =
        Driver::new(HistoryStage::open(CONTEXTS[0].clone(), config, disk.clone()).unwrap());
    for batch in Chain::new(5).batches {
        history.send_input(HistoryInput::Append(Box::new(batch)));
        history.advance_time(1000 * TICK);
    }
    for &(blocked_tick_count, expected_sizes) in cases {
        for request in [
            HistoryMessage::BatchRequest { first_height: 1, end_height: 3 },
            HistoryMessage::HeaderRequest { first_height: 1, last_height: 2 },
        ] {
            // The poll after this input closes the open files.
            history.advance_time(1000 * TICK);
            history.send_input(HistoryInput::LookupCounts { received_count: 0, queued_count: 0 });
            history.advance_time(TICK);
            disk.is_blocked.store(true, Ordering::Relaxed);
            history.send_input(HistoryInput::Peer(OperatorId::ALL[1], request));
            assert!(
                list_response_sizes(history.advance_time(blocked_tick_count * TICK)).is_empty()
            );
            disk.is_blocked.store(false, Ordering::Relaxed);
            assert_eq!(list_response_sizes(history.advance_time(10 * TICK)), expected_sizes);
        }
    }
}

#[test]
fn scrub_is_pending_while_a_local_segment_is_unreadable() {
    let (inner, error_kind) = (MemoryDisk::new(), io::ErrorKind::Other);
    let disk = Arc::new(BlockingDisk { inner, is_blocked: false.into(), error_kind });
    let mut store = qcx_storage::HistoryStore::open(disk.clone(), 1).unwrap();
    for (height, batch) in (1..).zip(&Chain::new(5).batches) {
        store.append_record(height, &encode_batch(batch)).unwrap();
    }
    let config = HistoryConfig {
        scrub_step_interval: Some(TICK),
        min_free_bytes: 0,
        ..HistoryConfig::default()
    };
    let mut history =
        Driver::new(HistoryStage::open(CONTEXTS[0].clone(), config, disk.clone()).unwrap());
    for is_blocked in [true, false, true, false] {
        disk.is_blocked.store(is_blocked, Ordering::Relaxed);
        let mut effects = history.advance_time(70_000 * TICK).into_iter().rev();
        let is_pending = effects.find_map(|effect| match effect {
            Effect::Report(_, qcx_replica::stage::StageReport::History(status)) => {
                Some(status.is_first_scrub_pending)
            }
            _ => None,
        });
        assert_eq!(is_pending, Some(is_blocked));
    }
}

#[test]
fn first_scrub_pass_reads_only_the_segments_that_changed_after_the_marker() {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(qcx_storage::DirectoryDisk::open_unlocked(directory.path()).unwrap());
    let mut store = qcx_storage::HistoryStore::open(disk.clone(), 1).unwrap();
    for (height, batch) in (1..).zip(&Chain::new(5).batches) {
        store.append_record(height, &encode_batch(batch)).unwrap();
    }
    store.sync_data().unwrap();
    drop(store);
    let find_file =
        |suffix| disk.list_files().unwrap().into_iter().find(|name| name.ends_with(suffix));
    // Returns the number of missing batches after `tick_count` ticks.
    let run_stage = |tick_count: u32| {
        let scrub_step_interval = Some(TICK);
        let config = HistoryConfig {
            scrub_step_interval,
            memtable_entry_count: 1,
            min_free_bytes: 0,
            ..Default::default()
        };
        let stage = HistoryStage::open(CONTEXTS[0].clone(), config, disk.clone()).unwrap();
        let mut effects = Driver::start_at(stage, qcx_protocol::Timestamp(1 << 62))
            .advance_time(tick_count * TICK)
            .into_iter()
            .rev();
        let status = effects.find_map(|effect| match effect {
            Effect::Report(_, qcx_replica::stage::StageReport::History(status)) => Some(status),
            _ => None,
        });
        assert!(!status.as_ref().unwrap().is_first_scrub_pending);
        status.unwrap().missing_batch_count
    };
    assert_eq!(run_stage(5000), 0);
    // The driver's clock is far ahead of the file system's, so this is like damage by the device.
    let path = directory.path().join(find_file(".history").unwrap());
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(run_stage(5000), 0);
    assert_eq!(run_stage(70_000), 1);
    assert_eq!(find_file(".verified"), None);
    disk.open_writer("1.verified").unwrap();
    assert_eq!(run_stage(5000), 1);
}
