//! The debits in a participant's stored chain of one group. They spare the other groups a search of
//! their whole history for credits.

use super::plan::{Plan, create_key_claim};
use qcx_protocol::committee::{CommitteeChange, Operator};
use qcx_protocol::{Committee, GroupId, Height, OperatorId, SecretKey, Signature, codec};
use qcx_replica::disaster_recovery::{StoredChain, TransferRange, TransferSet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DebitReport {
    /// No reported debit is above this height.
    height: Height,
    /// An encoded `Vec<TransferRange>`.
    #[serde(with = "hex")]
    ranges: Vec<u8>,
    signature: Signature,
}

/// Like a key claim, it never counts toward a rotation. Its name makes it invalid as a key claim.
fn create_statement(
    committee: &Committee,
    seat: OperatorId,
    group: GroupId,
    height: Height,
    ranges: &[u8],
) -> CommitteeChange {
    let (epoch, ranges) = (committee.epoch, hex::encode(ranges));
    let name = format!("debits of group {group} up to height {height} in epoch {epoch}: {ranges}");
    create_key_claim(seat, &Operator { name, ..committee.operators[seat.index()] })
}

impl DebitReport {
    pub fn new(
        committee: &Committee,
        seat: OperatorId,
        key: &SecretKey,
        group: GroupId,
        chain: &StoredChain,
    ) -> Self {
        let height = chain.tip.get_stored_height();
        let ranges = codec::encode(&Vec::from_iter(chain.transfers.debits.iter_ranges()));
        let statement = create_statement(committee, seat, group, height, &ranges);
        Self { height, ranges, signature: key.sign(&committee.cluster_id, &statement) }
    }
}

/// Returns one set for each participant. It omits a forged report, and one from a plan with a higher tip.
/// The plan's tips must be verified.
pub(super) fn list_reported_debits(plan: &Plan, committee: &Committee) -> Vec<TransferSet> {
    Vec::from_iter(plan.participants.iter().map(|(&seat, participant)| {
        let mut debits = TransferSet::default();
        for (&group, DebitReport { height, ranges, signature }) in &participant.debits {
            let statement = create_statement(committee, seat, group, *height, ranges);
            if plan.list_tips(group).any(|tip| tip.get_stored_height() >= *height)
                && committee.verify_signature(seat, &statement, signature).is_ok()
            {
                let ranges = codec::decode::<Vec<TransferRange>>(ranges).unwrap_or_default();
                ranges.into_iter().for_each(|range| debits.insert_range(range));
            }
        }
        debits
    }))
}
