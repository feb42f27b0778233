//! Accepts a retired committee's QC once two current peers have sent it, because one is honest.
//!
//! Other replicas pass such blocks with a checkpoint. An added group has none before its move, and
//! the checkpoint of a disaster recovery's anchor may need the signature of the replica that lags.

use crate::ordering::CertifiedBlock;
use qcx_consensus::{BlockId, VoteStatement};
use qcx_protocol::{OPERATOR_COUNT, OperatorId, WEAK_QUORUM};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The statements of the QCs in each peer's latest reply.
#[derive(Default)]
pub(super) struct RetiredCertificates([BTreeMap<BlockId, VoteStatement>; OPERATOR_COUNT]);

impl RetiredCertificates {
    pub fn record_reply(&mut self, sender: OperatorId, blocks: &[Arc<CertifiedBlock>]) {
        let statements = blocks.iter().map(|certified| certified.certificate.statement);
        self.0[sender.index()] = statements.map(|statement| (statement.block, statement)).collect();
    }

    pub fn reset_seat(&mut self, seat: OperatorId) {
        self.0[seat.index()].clear();
    }

    pub fn is_confirmed(&self, statement: &VoteStatement) -> bool {
        let senders = self.0.iter().filter(|sent| sent.get(&statement.block) == Some(statement));
        senders.count() >= WEAK_QUORUM
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ordering::fixture::*;

    #[test]
    fn confirmation_needs_equal_statements_from_two_current_peers() {
        let block = create_proposal(&PEERS, &[]).block;
        let certificate = certify_block(&block);
        let statement = certificate.statement;
        let genuine = CertifiedBlock { block, certificate, requests: Vec::new() };
        let mut forged = genuine.clone();
        forged.certificate.statement.epoch += 1;
        let (genuine, mut certificates) = ([Arc::new(genuine)], RetiredCertificates::default());
        certificates.record_reply(PEERS[0], &genuine);
        certificates.record_reply(PEERS[0], &genuine);
        certificates.record_reply(PEERS[1], &[Arc::new(forged)]);
        assert!(!certificates.is_confirmed(&statement));
        certificates.record_reply(PEERS[2], &genuine);
        assert!(certificates.is_confirmed(&statement));
        certificates.reset_seat(PEERS[0]);
        assert!(!certificates.is_confirmed(&statement));
    }
}
