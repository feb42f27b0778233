//! Combines the write-ahead logs of several disks, none of which can execute the highest certified block.

use super::{StoredChain, list_certificates};
use crate::wal_writer::WalRecord;
use qcx_consensus::{Block, Certificates, QuorumCertificate};
use qcx_protocol::SignedRequest;
use qcx_sequencer::RequestKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a write-ahead log holds beyond its disk's history.
#[derive(Serialize, Deserialize)]
pub struct LogTail {
    pub certificates: Vec<QuorumCertificate>,
    blocks: Vec<Arc<Block>>,
    requests: Vec<SignedRequest>,
}

impl StoredChain {
    pub fn export_log_tail(&self) -> LogTail {
        let (stored_view, records) = (self.tip.stored_certificate.view(), self.records.iter());
        let certificates = records.clone().flat_map(list_certificates);
        let certificates = BTreeMap::from_iter(certificates.map(|qc| (qc.block(), qc)));
        let blocks = records.clone().flat_map(|record| &record.blocks);
        let requests = records.flat_map(|record| &record.requests);
        let is_pending =
            |request: &&SignedRequest| !self.sequencer.is_settled(&RequestKey::from(*request));
        LogTail {
            certificates: (certificates.into_values().filter(|qc| qc.view() > stored_view))
                .cloned()
                .collect(),
            blocks: blocks.filter(|block| block.view > stored_view).cloned().collect(),
            requests: requests.filter(is_pending).cloned().collect(),
        }
    }

    /// Replaces the log with `tails`, so that the tip is the highest block that they can execute together.
    /// It changes no file. The certificates of `tails` must be verified, and authenticate the rest.
    pub fn merge_log_tails(&mut self, tails: impl Iterator<Item = LogTail>) {
        let group = self.tip.certificate.statement.group;
        let mut record = WalRecord::new(None, Certificates::genesis(group));
        for LogTail { certificates, blocks, requests } in tails {
            record.parent_certificates.extend(certificates);
            record.blocks.extend(blocks);
            record.requests.extend(requests);
        }
        record.blocks.sort_by_key(|block| block.view);
        (self.tip, self.records) = (self.tip.truncate_log(0), vec![record]);
        self.log_blocks.clear();
        self.extend_from_log();
    }
}
