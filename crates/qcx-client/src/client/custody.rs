//! The reads by which a custodian confirms a debit without its batch. They need nodes with rules version 6.

use super::{Account, Verified, extract_result};
use crate::ClientError;
use qcx_protocol::ShardId;
use qcx_protocol::custody::{AccountDebits, DebitId, TransferState};
use qcx_protocol::query::{AccountQuery, QueryResult};

impl Account {
    /// Reads the transfers and withdrawals that the state of `shard` lists. It needs a custodian's key.
    pub async fn list_debits(
        &self,
        shard: ShardId,
    ) -> Result<Verified<AccountDebits>, ClientError> {
        extract_result!(self.read_state(shard, AccountQuery::Debits).await?, Debits)
    }

    /// Reads what `destination` has done with each of `debits`. It needs a custodian's key.
    pub async fn get_transfer_states(
        &self,
        destination: ShardId,
        debits: Vec<DebitId>,
    ) -> Result<Verified<Vec<TransferState>>, ClientError> {
        let query = AccountQuery::TransferStates(debits);
        extract_result!(self.read_state(destination, query).await?, TransferStates)
    }
}
