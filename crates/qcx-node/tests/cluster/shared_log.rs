//! The write-ahead log that the groups of a node share.

use crate::fixture::{TestCluster, Trader};
use qcx_node::maintenance::StoppedNode;
use qcx_protocol::GroupId;
use qcx_storage::wal::WAL_FILE_NAME;
use qcx_storage::{DirectoryDisk, WriteAheadLog};
use std::path::Path;

fn read_last_sequence(directory: &Path) -> Option<u64> {
    let disk = DirectoryDisk::open_unlocked(directory).unwrap();
    WriteAheadLog::read_records(&disk, WAL_FILE_NAME).unwrap().last().map(|record| record.0)
}

#[test]
fn group_directory_has_its_latest_log_or_none() {
    let mut cluster = TestCluster::start(|_| {});
    let directory = cluster.configs[0].get_group_directory(GroupId(0));
    let mut trader = Trader::register(&cluster, "A0-USD");
    assert_eq!(read_last_sequence(&directory), None);
    cluster.stop_node(0);
    let stopped_sequence = read_last_sequence(&directory).unwrap();

    cluster.start_node(0);
    cluster.wait_until_ready();
    cluster.nodes[1] = None;
    trader.execute_trade();
    // Dropping a node leaves the files of a crash.
    cluster.nodes = Default::default();
    assert_eq!(read_last_sequence(&directory), None);
    drop(StoppedNode::open(&cluster.configs[0]).unwrap());
    assert!(read_last_sequence(&directory).unwrap() > stopped_sequence);

    // Three nodes resume without the fourth only if none has lost its log.
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready();
    trader.execute_trade();
    trader.assert_balance();
}

#[test]
fn shared_log_is_not_restored_into_a_directory_of_another_run() {
    let mut cluster = TestCluster::create();
    let directories = [0, 1].map(|group| cluster.configs[0].get_group_directory(GroupId(group)));
    let moved_directory = cluster.directory.path().join("moved");
    qcx_node::initialize(&cluster.configs[0]).unwrap();
    cluster.start_node(0);
    cluster.nodes[0] = None;
    std::fs::create_dir(&moved_directory).unwrap();
    for entry in directories[0].read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), moved_directory.join(entry.file_name())).unwrap();
    }
    cluster.start_node(0);
    cluster.nodes[0] = None;
    std::fs::remove_dir_all(&directories[0]).unwrap();
    std::fs::rename(&moved_directory, &directories[0]).unwrap();

    drop(StoppedNode::open(&cluster.configs[0]).unwrap());
    assert_eq!(
        directories.map(|directory| read_last_sequence(&directory).is_some()),
        [false, true]
    );
}
