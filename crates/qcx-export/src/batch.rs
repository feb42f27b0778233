//! A certified batch's records, in execution order.

use crate::ExportError;
use crate::row::{Origin, Position};
use qcx_client::MarketDirectory;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::header::Header;
use qcx_protocol::outcome::{Leaf, Outcome, Record, RemovalCause};
use qcx_protocol::salt::skip_salts;
use qcx_protocol::trade::AccountTrade;
use qcx_protocol::{AccountId, Amount, Sequence, ShardId, Timestamp, codec};
use qcx_replica::execution::CertifiedBatch;

pub struct AccountRecord {
    pub time: Timestamp,
    pub shard: ShardId,
    pub sequence: Sequence,
    /// Orders the records of one sequence number: the event, its makers' fills, then removals.
    rank: u64,
    pub account: AccountId,
    /// The ID of the tag of an `Executed` record.
    pub tag: Option<String>,
    pub record: Record,
    /// Why the shard cancelled the remainder of the record's order.
    pub remainder_cause: Option<RemovalCause>,
    rebate: Amount,
}

pub struct DecodedBatch<'a> {
    pub header: Header,
    pub markets: &'a MarketDirectory,
    pub records: Vec<AccountRecord>,
}

impl<'a> DecodedBatch<'a> {
    pub fn decode(
        batch: CertifiedBatch,
        markets: &'a MarketDirectory,
    ) -> Result<Self, ExportError> {
        // An account's leaves are adjacent, so a tag at the end of one applies to the next leaf.
        let (mut records, mut next_tag) = (Vec::with_capacity(batch.leaves.len()), None);
        for leaf in skip_salts(&batch.leaves) {
            let Leaf::Account(update) = codec::decode(leaf)? else { continue };
            let (shard, account) = (update.shard, update.account);
            let time = update.get_time(&batch.certificate.header);
            for record in update.records {
                let (sequence, rank, tag) = match record {
                    Record::Executed {
                        event: Event { action: Action::Unrecognized(_), .. },
                        ..
                    }
                    | Record::Executed { outcome: Outcome::Unrecognized(_), .. } => {
                        return Err(ExportError::LaterRelease(shard));
                    }
                    Record::Executed { sequence, ref event, .. } => {
                        let event_id = (shard, account, event.number);
                        let tag = next_tag.take().filter(|(tagged_id, _)| *tagged_id == event_id);
                        (sequence, 0, tag.map(|(_, id)| id))
                    }
                    Record::Triggered(ref triggered) => match triggered.outcome {
                        Outcome::Unrecognized(_) => return Err(ExportError::LaterRelease(shard)),
                        _ => (triggered.sequence, 0, None),
                    },
                    Record::MakerFill { sequence, fill_index, .. } => {
                        (sequence, 1 + u64::from(fill_index), None)
                    }
                    Record::OrderRemoved { sequence, .. } => (sequence, u64::MAX, None),
                    Record::Tagged { number, event_tag, .. } => {
                        next_tag = Some(((shard, account, number), event_tag.id));
                        continue;
                    }
                    Record::RemainderCancelled(remainder) => {
                        if let Some(AccountRecord { remainder_cause, .. }) = records.last_mut() {
                            *remainder_cause = Some(remainder.cause);
                        }
                        continue;
                    }
                    Record::Rebate(paid) => {
                        if let Some(AccountRecord { rebate, .. }) = records.last_mut() {
                            *rebate = paid.amount;
                        }
                        continue;
                    }
                    Record::Skipped { .. } | Record::SkippedPart { .. } | Record::Bot { .. } => {
                        continue;
                    }
                    Record::Unrecognized(_) => return Err(ExportError::LaterRelease(shard)),
                };
                records.push(AccountRecord {
                    time,
                    shard,
                    sequence,
                    rank,
                    account,
                    tag,
                    record,
                    remainder_cause: None,
                    rebate: Amount::ZERO,
                });
            }
        }
        records.sort_by_cached_key(|record| (record.shard, record.sequence, record.rank));
        Ok(Self { header: batch.certificate.header, markets, records })
    }

    pub fn get_origin(
        &self,
        &AccountRecord { time, shard, sequence, .. }: &AccountRecord,
    ) -> Origin {
        let Header { time: header_time, group, height, .. } = self.header;
        Origin {
            position: Position { time, group_id: group, height, shard, sequence },
            header_time,
        }
    }
}

impl AccountRecord {
    pub fn iter_trades(&self) -> impl Iterator<Item = AccountTrade> {
        let trades = self.record.iter_trades(self.shard, self.time);
        trades.map(|trade| AccountTrade { rebate: self.rebate, ..trade })
    }
}
