//! Keeps each shard's trades and candles across restarts. The files are a cache of the market feeds.

use super::trades::TradeHistory;
use qcx_protocol::hash::HashDomain;
use qcx_protocol::{Digest, ShardId, codec};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// A file starts with a hash of its content, its shard and its venue. Another format needs another
/// domain, which makes the gateway ignore the old files.
const CHECKSUM_DOMAIN: HashDomain = HashDomain::new("qcx/1/gateway-trades");

pub struct HistoryFiles {
    directory: PathBuf,
    cluster_id: Digest,
}

impl HistoryFiles {
    pub fn open(data_directory: &Path, cluster_id: Digest) -> io::Result<Self> {
        let directory = data_directory.join("trades");
        fs::create_dir_all(&directory).map(|()| Self { directory, cluster_id })
    }

    pub fn get_path(&self, shard: ShardId) -> PathBuf {
        self.directory.join(format!("shard-{shard}"))
    }

    fn compute_checksum(&self, shard: ShardId, content: &[u8]) -> [u8; 32] {
        CHECKSUM_DOMAIN.hash_value(&(self.cluster_id, shard, CHECKSUM_DOMAIN.hash_bytes(content))).0
    }

    pub fn save_history(
        &self,
        shard: ShardId,
        recovery_epoch: u64,
        history: &TradeHistory,
    ) -> io::Result<()> {
        let (path, content) = (
            self.get_path(shard),
            codec::encode(&(history, recovery_epoch, history.list_header_times())),
        );
        let temporary_path = path.with_extension("tmp");
        fs::write(
            &temporary_path,
            [&self.compute_checksum(shard, &content)[..], &content].concat(),
        )?;
        fs::File::open(&temporary_path)?.sync_data()?;
        fs::rename(temporary_path, path)
    }

    /// A file of release 0.2.0 has no recovery epoch, and counts as current. One of 0.3.0 ends
    /// before the header times.
    pub fn load_history(&self, shard: ShardId, recovery_epoch: u64) -> io::Result<TradeHistory> {
        match fs::read(self.get_path(shard))?.split_first_chunk() {
            Some((checksum, content)) if *checksum == self.compute_checksum(shard, content) => {
                let (mut history, suffix): (TradeHistory, _) =
                    postcard::take_from_bytes(content).map_err(io::Error::other)?;
                match suffix.strip_prefix(&codec::encode(&recovery_epoch)[..]) {
                    None if !suffix.is_empty() => {
                        return Err(io::Error::other(
                            "a disaster recovery may have lost the file's trades",
                        ));
                    }
                    None | Some([]) => {}
                    Some(bytes) => history.restore_header_times(
                        postcard::from_bytes(bytes).map_err(io::Error::other)?,
                    ),
                }
                Ok(history)
            }
            _ => Err(io::Error::other("the file is damaged or belongs to another venue")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_protocol::Timestamp;

    #[test]
    fn only_an_intact_file_of_the_same_venue_loads() {
        let (directory, shard) = (tempfile::tempdir().unwrap(), ShardId(1));
        let [files, foreign_files] =
            [1, 2].map(|byte| HistoryFiles::open(directory.path(), Digest([byte; 32])).unwrap());
        files.save_history(shard, 0, &TradeHistory::new(7, Timestamp::ZERO)).unwrap();
        assert_eq!(files.load_history(shard, 0).unwrap().indexes, 7..7);
        assert!(foreign_files.load_history(shard, 0).is_err());
        let mut bytes = fs::read(files.get_path(shard)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(files.get_path(shard), bytes).unwrap();
        assert!(files.load_history(shard, 0).is_err());
    }

    #[test]
    fn file_without_a_recovery_epoch_loads() {
        let (directory, shard) = (tempfile::tempdir().unwrap(), ShardId(1));
        let files = HistoryFiles::open(directory.path(), Digest::ZERO).unwrap();
        let content = codec::encode(&TradeHistory::new(7, Timestamp::ZERO));
        let bytes = [&files.compute_checksum(shard, &content)[..], &content].concat();
        fs::write(files.get_path(shard), bytes).unwrap();
        assert_eq!(files.load_history(shard, 1).unwrap().indexes, 7..7);
    }
}
