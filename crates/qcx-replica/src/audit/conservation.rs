//! Compares the engines' balances with the certified deposits, withdrawals and transfers.

use super::{Supply, Violation};
use qcx_engine::ShardEngine;
use qcx_protocol::event::Action;
use qcx_protocol::{Amount, AssetId, ShardId};
use std::collections::BTreeMap;

/// What has entered each shard, minus what has left it.
#[derive(Clone, Default)]
pub struct Supplies(BTreeMap<(ShardId, AssetId), u128>);

impl Supplies {
    /// An added group starts with holdings, which the audits of its source groups cover.
    pub fn from_holdings<'a>(
        engines: impl IntoIterator<Item = &'a ShardEngine>,
    ) -> Result<Self, Violation> {
        Self::default().apply_holdings(engines, u128::checked_add)
    }

    fn apply_holdings<'a>(
        mut self,
        engines: impl IntoIterator<Item = &'a ShardEngine>,
        operation: fn(u128, u128) -> Option<u128>,
    ) -> Result<Self, Violation> {
        for engine in engines {
            for (asset, amount) in engine.create_snapshot().list_holdings() {
                self.update_supply(engine.shard(), asset, amount, operation)?;
            }
        }
        Ok(self)
    }

    /// `action` must have succeeded in `engine`.
    pub fn record_action(
        &mut self,
        engine: &ShardEngine,
        action: &Action,
    ) -> Result<(), Violation> {
        let shard = engine.shard();
        match *action {
            Action::Deposit { asset, amount } => {
                self.update_supply(shard, asset, amount, u128::checked_add)
            }
            Action::TransferIn(ref proof) | Action::ApprovedTransferIn(ref proof) => {
                let asset = (engine.find_asset(&proof.asset_name))
                    .ok_or(Violation::NotConserved { shard, asset: proof.asset })?;
                self.update_supply(shard, asset, proof.amount, u128::checked_add)
            }
            Action::Withdraw { asset, amount, .. }
            | Action::ReverseDeposit { asset, amount }
            | Action::TransferOut { asset, amount, .. } => {
                self.update_supply(shard, asset, amount, u128::checked_sub)
            }
            _ => Ok(()),
        }
    }

    fn update_supply(
        &mut self,
        shard: ShardId,
        asset: AssetId,
        amount: Amount,
        operation: fn(u128, u128) -> Option<u128>,
    ) -> Result<(), Violation> {
        let supply = self.0.entry((shard, asset)).or_default();
        *supply = operation(*supply, amount.0).ok_or(Violation::NotConserved { shard, asset })?;
        Ok(())
    }

    pub fn check_balances<'a>(
        &self,
        engines: impl IntoIterator<Item = &'a ShardEngine>,
    ) -> Result<(), Violation> {
        for engine in engines {
            let remainders =
                self.clone().apply_holdings([engine], u128::checked_sub)?.list_supplies();
            if let Some(&Supply { shard, asset, .. }) =
                remainders.iter().find(|supply| supply.shard == engine.shard())
            {
                return Err(Violation::NotConserved { shard, asset });
            }
        }
        Ok(())
    }

    /// Omits supplies of zero.
    pub fn list_supplies(&self) -> Vec<Supply> {
        (self.0.iter().filter(|(_, amount)| **amount > 0))
            .map(|(&(shard, asset), &amount)| Supply { shard, asset, amount: Amount(amount) })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use qcx_engine::Venue;
    use qcx_protocol::testing::create_test_genesis;

    #[test]
    fn a_lost_deposit_and_an_unfunded_withdrawal_are_violations() {
        let (shard, asset, amount) = (ShardId(0), AssetId(1), Amount::ONE);
        let engines = [ShardEngine::new(&Venue::new(&create_test_genesis(1, 1)), shard)];
        let withdrawal = Action::Withdraw { asset, amount, address: "address".into() };
        let mut supplies = Supplies::default();
        supplies.record_action(&engines[0], &Action::Deposit { asset, amount }).unwrap();
        assert!(matches!(supplies.check_balances(&engines), Err(Violation::NotConserved { .. })));
        supplies.record_action(&engines[0], &withdrawal).unwrap();
        supplies.check_balances(&engines).unwrap();
        assert!(supplies.record_action(&engines[0], &withdrawal).is_err());
    }
}
