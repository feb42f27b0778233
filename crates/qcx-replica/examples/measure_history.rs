//! Feeds the history of a real run through the history stage again, and times it.
//!
//! `cargo run --release -p qcx-replica --example measure_history -- DATA_DIRECTORY/group-0`

use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::{GroupId, OperatorId, codec};
use qcx_replica::history::{HistoryConfig, HistoryInput, HistoryStage, decode_batch};
use qcx_replica::{Effect, ReplicaContext, Stage};
use qcx_storage::{DirectoryDisk, Disk, HistoryStore};
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Appending verifies nothing, so any genesis will do.
fn open_stage(disk: Arc<dyn Disk>) -> std::io::Result<HistoryStage> {
    let genesis = Arc::new(create_test_genesis(1, 1));
    let context = ReplicaContext::new(
        genesis,
        GroupId(0),
        OperatorId::ALL[0],
        derive_test_key("operator", 0),
    );
    HistoryStage::open(context, HistoryConfig::default(), disk)
}

fn main() -> Result<(), Box<dyn Error>> {
    let source_path =
        std::env::args().nth(1).ok_or("expected a group directory as the argument")?;
    let source =
        HistoryStore::open_read_only(Arc::new(DirectoryDisk::open_unlocked(source_path)?))?;
    let output_directory = tempfile::tempdir()?;
    let disk = Arc::new(DirectoryDisk::open(&output_directory)?);
    let mut stage = open_stage(disk.clone())?;
    let (mut elapsed, mut request_count, mut event_count, mut encoded_bytes) =
        (Duration::ZERO, 0, 0, 0);
    // The first half may hold the run's deposits and preloaded orders.
    for height in source.get_last_height() / 2 + 1..=source.get_last_height() {
        let batch = decode_batch(&source.read_record(height)?.ok_or("the history has a gap")?)?;
        request_count += batch.block.requests.len();
        event_count +=
            batch.block.requests.iter().map(|request| request.event_count()).sum::<usize>();
        encoded_bytes += codec::encode(&batch).len();
        let (now, mut outbox, start) = (batch.certificate.header.time, Vec::new(), Instant::now());
        stage.handle(HistoryInput::Append(Box::new(batch)), now, &mut outbox);
        stage.poll(now, &mut outbox);
        elapsed += start.elapsed();
        assert!(!outbox.iter().any(|effect| matches!(effect, Effect::Halt(_))), "{outbox:?}");
    }
    let mut sizes = [0, 0];
    for name in disk.list_files()? {
        sizes[usize::from(name.contains("index"))] += disk.open_reader(&name)?.get_size()? as usize;
    }
    let [history, index, uncompressed] =
        [sizes[0], sizes[1], encoded_bytes].map(|size| size / event_count);
    println!("{event_count} events in {request_count} requests");
    println!("per event: {:?}", elapsed / event_count as u32);
    println!(
        "per event: {history} B of history ({uncompressed} B uncompressed), {index} B of index"
    );
    drop(stage);
    let start = Instant::now();
    open_stage(disk)?;
    println!("restart: {:?}", start.elapsed());
    Ok(())
}
