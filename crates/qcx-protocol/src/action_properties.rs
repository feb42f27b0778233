//! What code outside the engine needs to know about each action. The matches have no wildcard, so a
//! new action does not compile until it has every property.

use crate::event::{Action, Authorizer, Order};
use crate::stop::StopOrder;
use crate::{OrderNumber, PairId};

/// A class of actions that authorization, admission and the envelope treat alike.
#[derive(Clone, Copy)]
enum Category {
    /// It creates an order or a dead-man switch, which can belong to a bot.
    Placement,
    /// It trades, but leaves nothing that a bot could own.
    ImmediateTrade,
    Cancellation,
    StandaloneTag,
    Debit,
    /// Execution verifies the signatures of its proof from another shard.
    Credit(Authorizer),
    Other(Authorizer),
}

/// The pair and the orders that an action names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Operands<'a> {
    pub pair: PairId,
    /// The order that the action places. A `BuyWithQuote` has none, because only its outcome gives
    /// it a quantity.
    pub order: Option<&'a Order>,
    /// The one open order that the action cancels, reduces or replaces.
    pub target: Option<OrderNumber>,
}

impl Action {
    #[inline]
    fn get_category(&self) -> Category {
        use Authorizer::{Account, AccountManagement, Administrators, Custodians};
        match self {
            Self::Place(_)
            | Self::Replace { .. }
            | Self::ConditionalReplace { .. }
            | Self::PlaceStop(_)
            | Self::SetDeadManSwitch { .. } => Category::Placement,
            Self::BuyWithQuote { .. } => Category::ImmediateTrade,
            Self::Cancel { .. } | Self::Reduce { .. } | Self::CancelAll { .. } => {
                Category::Cancellation
            }
            Self::NoOperation => Category::StandaloneTag,
            Self::Withdraw { .. } | Self::TransferOut { .. } => Category::Debit,
            Self::TransferIn(_) | Self::ReturnTransfer(_) | Self::EnterShard(_) => {
                Category::Credit(AccountManagement)
            }
            Self::ApprovedTransferIn(_) => Category::Credit(Custodians),
            Self::TransferBack { .. }
            | Self::SetKey(_)
            | Self::RevokeKey { .. }
            | Self::GrantKey(_)
            | Self::SettleDebits(_)
            | Self::AuthorizeEntry(_) => Category::Other(AccountManagement),
            Self::ListAsset { .. }
            | Self::ListPair { .. }
            | Self::SetRules { .. }
            | Self::ActivateRules { .. }
            | Self::MoveShard
            | Self::MoveShards(_)
            | Self::PruneHistory(_)
            | Self::SetVenueStatus { .. }
            | Self::DelistPair { .. }
            | Self::ChangeTickSize { .. }
            | Self::SetProtection(_)
            | Self::SetFeeTier(_)
            | Self::SetAdministrators { .. }
            | Self::CollectFees { .. } => Category::Other(Administrators),
            Self::Register { .. }
            | Self::Deposit { .. }
            | Self::ReverseDeposit { .. }
            | Self::SetFrozen { .. }
            | Self::SetOwnerKey { .. }
            | Self::SetCustodians { .. } => Category::Other(Custodians),
            #[cfg(feature = "next-rules")]
            Self::Echo(_) => Category::Other(Account),
            Self::Unrecognized(_) => Category::Other(Account),
        }
    }

    /// An unrecognized action counts as `Authorizer::Account`, although its number may belong to
    /// another authorizer.
    #[inline]
    pub fn authorizer(&self) -> Authorizer {
        use Category::*;
        match self.get_category() {
            Placement | ImmediateTrade | Cancellation | StandaloneTag => Authorizer::Account,
            Debit => Authorizer::AccountManagement,
            Credit(authorizer) | Other(authorizer) => authorizer,
        }
    }

    /// Whether the action has the proof of a transfer or of an entry.
    #[inline]
    pub fn has_transfer_proof(&self) -> bool {
        matches!(self.get_category(), Category::Credit(_))
    }

    /// Whether the action only lowers exposure, or records a tag that such an action may need first.
    /// Admission control refuses these last.
    #[inline]
    pub fn is_cancellation(&self) -> bool {
        matches!(self.get_category(), Category::Cancellation | Category::StandaloneTag)
    }

    /// Whether a node whose disk is nearly full still admits the action from its account. The
    /// revocation of a grant needs entries.
    #[inline]
    pub fn lowers_risk(&self) -> bool {
        self.is_cancellation()
            || matches!(
                self,
                Self::RevokeKey { .. } | Self::AuthorizeEntry(_) | Self::EnterShard(_)
            )
    }

    /// Whether the action can execute with a tag or a predecessor.
    pub fn can_be_tagged(&self) -> bool {
        use Category::*;
        matches!(self.get_category(), Placement | ImmediateTrade | Cancellation | Debit)
    }

    #[inline]
    pub fn can_have_bot(&self) -> bool {
        matches!(self.get_category(), Category::Placement)
    }

    pub fn get_stop_order(&self) -> Option<&StopOrder> {
        if let Self::PlaceStop(placement) = self { Some(&placement.stop_order) } else { None }
    }

    /// Returns `None` unless the action is a trader's, and acts on the orders of one pair.
    #[inline]
    pub fn get_trading_operands(&self) -> Option<Operands<'_>> {
        self.get_operands().filter(|_| self.authorizer() == Authorizer::Account)
    }

    /// Returns `None` unless the action names a pair that is already listed.
    #[inline]
    pub fn get_operands(&self) -> Option<Operands<'_>> {
        let (pair, order, target) = match *self {
            Self::Place(ref order) => (order.pair, Some(order), None),
            Self::Replace { target, ref order }
            | Self::ConditionalReplace { target, ref order, .. } => {
                (order.pair, Some(order), Some(target))
            }
            Self::Cancel { pair, target } | Self::Reduce { pair, target, .. } => {
                (pair, None, Some(target))
            }
            Self::BuyWithQuote { pair, .. }
            | Self::CancelAll { pair }
            | Self::SetRules { pair, .. }
            | Self::DelistPair { pair }
            | Self::ChangeTickSize { pair, .. } => (pair, None, None),
            Self::PlaceStop(ref placement) => {
                let order = &placement.stop_order.order;
                (order.pair, Some(order), placement.target.map(|target| target.number))
            }
            Self::SetProtection(ref change) => (change.pair, None, None),
            Self::SetDeadManSwitch { .. }
            | Self::NoOperation
            | Self::Withdraw { .. }
            | Self::TransferOut { .. }
            | Self::TransferIn(_)
            | Self::ReturnTransfer(_)
            | Self::ApprovedTransferIn(_)
            | Self::TransferBack { .. }
            | Self::SetKey(_)
            | Self::RevokeKey { .. }
            | Self::GrantKey(_)
            | Self::AuthorizeEntry(_)
            | Self::EnterShard(_)
            | Self::SettleDebits(_)
            | Self::ListAsset { .. }
            | Self::ListPair { .. }
            | Self::ActivateRules { .. }
            | Self::MoveShard
            | Self::MoveShards(_)
            | Self::PruneHistory(_)
            | Self::SetVenueStatus { .. }
            | Self::SetAdministrators { .. }
            | Self::CollectFees { .. }
            | Self::Register { .. }
            | Self::Deposit { .. }
            | Self::ReverseDeposit { .. }
            | Self::SetFrozen { .. }
            | Self::SetOwnerKey { .. }
            | Self::SetCustodians { .. }
            | Self::SetFeeTier(_)
            | Self::Unrecognized(_) => return None,
            #[cfg(feature = "next-rules")]
            Self::Echo(_) => return None,
        };
        Some(Operands { pair, order, target })
    }
}
