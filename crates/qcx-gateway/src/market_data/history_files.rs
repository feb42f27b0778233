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
            codec::encode(&(history, recovery_epoch, history.list_header_times(), &history.gaps)),
        );
        let temporary_path = path.with_extension("tmp");
        fs::write(
            &temporary_path,
            [&self.compute_checksum(shard, &content)[..], &content].concat(),
        )?;
        fs::File::open(&temporary_path)?.sync_data()?;
        fs::rename(temporary_path, path)
    }

    /// Renames a file that does not load, so that the next save does not overwrite it.
    pub fn load_or_set_aside(&self, shard: ShardId, recovery_epoch: u64) -> Option<TradeHistory> {
        let result = self.load_history(shard, recovery_epoch);
        if let Err(error) = &result
            && error.kind() != io::ErrorKind::NotFound
        {
            let path = self.get_path(shard);
            let is_kept = fs::rename(&path, path.with_extension("ignored")).is_ok();
            tracing::warn!(%shard, %error, is_kept, "ignoring the stored trades and candles");
        }
        result.ok()
    }

    /// A file of release 0.2.0 has no recovery epoch, and counts as current. One of 0.3.0 ends
    /// before the header times, and one of 0.4.0 before the gaps.
    fn load_history(&self, shard: ShardId, recovery_epoch: u64) -> io::Result<TradeHistory> {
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
                    Some(bytes) => {
                        let (times, bytes) =
                            postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
                        history.restore_header_times(times);
                        if !bytes.is_empty() {
                            history.gaps = postcard::from_bytes(bytes).map_err(io::Error::other)?;
                        }
                    }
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
        assert!(files.load_or_set_aside(shard, 0).is_none());
        assert!(files.get_path(shard).with_extension("ignored").exists());
    }

    #[test]
    fn gaps_are_stored() {
        let (directory, shard) = (tempfile::tempdir().unwrap(), ShardId(1));
        let files = HistoryFiles::open(directory.path(), Digest::ZERO).unwrap();
        let mut history = TradeHistory::new(7, Timestamp::ZERO);
        history.prepend_range(TradeHistory::new(3, Timestamp::ZERO));
        files.save_history(shard, 0, &history).unwrap();
        assert_eq!(files.load_history(shard, 0).unwrap().gaps.len(), 1);
    }

    #[test]
    fn files_of_earlier_releases_load() {
        let (directory, shard) = (tempfile::tempdir().unwrap(), ShardId(1));
        let files = HistoryFiles::open(directory.path(), Digest::ZERO).unwrap();
        let history = TradeHistory::new(7, Timestamp::ZERO);
        for content in [
            codec::encode(&history),
            codec::encode(&(&history, 1_u64)),
            codec::encode(&(&history, 1_u64, history.list_header_times())),
        ] {
            let bytes = [&files.compute_checksum(shard, &content)[..], &content].concat();
            fs::write(files.get_path(shard), bytes).unwrap();
            assert_eq!(files.load_history(shard, 1).unwrap().indexes, 7..7);
        }
    }
}
