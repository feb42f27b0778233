//! What each rules version adds. Code asks for a capability and never compares versions.

use crate::event::{Action, Event};
use crate::rules::RulesVersion::{self, V1, V2, V3, V4, V5, V6};

/// A behavior that a shard has from one rules version on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capability {
    /// Each number space has three zones with independent deduplication floors.
    NumberZones,
    /// A request whose `expires_at` precedes consensus time does not execute.
    RequestExpiry,
    /// An event can have a tag, and a tag can stand alone.
    Tags,
    /// An order or a dead-man switch can belong to a bot.
    Bots,
    /// The venue and its accounts have the controls of `crate::controls`.
    Controls,
    /// An unset `max_open_orders` means `DEFAULT_MAX_OPEN_ORDERS`, instead of no limit.
    DefaultOpenOrderLimit,
    /// The market feed has the ID of each trade.
    PublicTradeIds,
    /// The checks before matching read a limited number of orders.
    ScanLimit,
    /// The results of a long batch appear in a later header, so other shards do not wait for them.
    ShardLag,
    /// A snapshot has the fields that its first format lacks.
    ExtendedSnapshot,
    /// A depth index decides a check that exceeds the scan limit, instead of a rejection.
    DepthIndex,
    /// A `Record::Bot` is in the leaf of its event's outcome.
    BotRecordWithOutcome,
    /// A registration without `proposed_at` supersedes a `SetOwnerKey` without a condition.
    UntimedRegistrationPrecedence,
    /// A shard applies the anchor of each disaster recovery at most once.
    IdempotentRecoveryAnchor,
    /// A `fok` market buy is rejected only if matching cannot fill it.
    ExactFillOrKill,
    /// A `BuyWithQuote` whose quantity can exceed 64 bits is rejected, instead of truncated.
    QuoteBuyOverflowCheck,
    /// A change of the tick size converts a price band exactly, also above the range of `Amount`.
    ExactBandConversion,
    /// A snapshot has format 4, which needs no extension and no prefix.
    FlatSnapshot,
    /// An update has the consensus time at which the shard executed its batch.
    ExecutionTime,
    /// A shard reserves a pair's name for another shard, as `crate::pair_name` explains.
    PairNameReservation,
    /// A deposit for another owner has `RejectReason::WrongOwner`, instead of `AlreadyRegistered`.
    WrongOwnerReason,
    /// An event can have a `stream` and an `absent_tag_id`.
    Streams,
    /// Nominal durations are close to the real ones, and add up also while the shard does not lag.
    NominalQueue,
    /// An account has the grants of `crate::entry` and the recent transfers of `crate::funds`.
    Grants,
    /// An event can have a `FundsGuard`.
    FundsGuards,
    /// A pair has the mode and the band of `crate::protection`, and the market feed its status.
    PriceProtection,
    /// A shard moves with `Action::MoveShards`, and no longer with `Action::MoveShard`.
    MovePlans,
    /// The administrators can approve a retention height.
    Retention,
    /// An account can have the orders of `crate::stop`.
    Stops,
    /// An account can have the tier of `crate::fees`.
    FeeTiers,
    /// Leaves and the state root have the salts of `crate::salt`.
    LeafSalts,
    /// A batch has a limited cost of management events per account, and a shard of waiting events.
    ResultLimits,
    /// A change of the tick size converts the recent prices of the dynamic band, instead of dropping them.
    TickChangeKeepsPrices,
    /// A `ReturnTransfer` of an unregistered account needs a number from the clock zone on.
    ReturnNumberZone,
    /// An entry needs no identical owner replacement. `journal/owner-replacements.md` has the rules.
    OwnerReplacementOrder,
    /// An account's first entry needs a recent proof if rules version 4 may have replaced its owner key.
    FirstEntryAge,
    /// A trading grant withdraws only if the grant itself has that scope.
    GrantLimitsWithdrawal,
    /// A shard lists a debit until its account settles it, instead of only the latest ones.
    DebitSettlement,
    /// On an unsealed venue, the guard of a market buy requires its cost at the current asks.
    MarketBuyGuard,
    /// A registration succeeds if an entry has copied the same proposal's registration from the registry.
    RegistrationAfterEntry,
    /// A trade binds limit orders for a whole window, instead of until the tenth end of a step.
    WholeBandWindow,
    /// The dynamic band checks a replace against the book without its target.
    BandIgnoresTarget,
    /// A `TransferIn` is rejected with `Overflow` only if it would otherwise be credited.
    CreditedBeforeOverflow,
    /// A request does not wait for a stream that the shard may have evicted.
    NoWaitForEvictedStream,
    /// An added group executes no request that expired before the last of its shards was frozen.
    GroupStartTime,
    /// A change of a pair's mode, band or window supersedes only earlier changes of the same setting.
    SeparateProtectionProposals,
    /// A shard keeps the digests of withdrawals, and an approved credit needs no receipt.
    CustodyFromState,
}

impl Capability {
    pub const fn get_first_version(self) -> RulesVersion {
        match self {
            Self::NumberZones
            | Self::RequestExpiry
            | Self::Tags
            | Self::Bots
            | Self::Controls
            | Self::DefaultOpenOrderLimit
            | Self::PublicTradeIds
            | Self::ScanLimit
            | Self::ShardLag
            | Self::ExtendedSnapshot => V2,
            Self::DepthIndex | Self::BotRecordWithOutcome => V3,
            Self::UntimedRegistrationPrecedence | Self::IdempotentRecoveryAnchor => V4,
            Self::ExactFillOrKill
            | Self::QuoteBuyOverflowCheck
            | Self::ExactBandConversion
            | Self::FlatSnapshot
            | Self::ExecutionTime
            | Self::WrongOwnerReason
            | Self::Streams
            | Self::NominalQueue
            | Self::Grants
            | Self::FundsGuards
            | Self::PriceProtection
            | Self::MovePlans
            | Self::Retention
            | Self::Stops
            | Self::FeeTiers
            | Self::PairNameReservation => V5,
            Self::ResultLimits
            | Self::LeafSalts
            | Self::TickChangeKeepsPrices
            | Self::ReturnNumberZone
            | Self::OwnerReplacementOrder
            | Self::FirstEntryAge
            | Self::GrantLimitsWithdrawal
            | Self::DebitSettlement
            | Self::MarketBuyGuard
            | Self::RegistrationAfterEntry
            | Self::WholeBandWindow
            | Self::BandIgnoresTarget
            | Self::CreditedBeforeOverflow
            | Self::NoWaitForEvictedStream
            | Self::GroupStartTime
            | Self::SeparateProtectionProposals
            | Self::CustodyFromState => V6,
        }
    }
}

impl RulesVersion {
    #[inline]
    pub const fn has_capability(self, capability: Capability) -> bool {
        self as u32 >= capability.get_first_version() as u32
    }
}

impl Action {
    /// Returns the first rules version under which a shard can apply this action, or `None` if this
    /// release does not have that version.
    #[inline]
    pub fn get_min_rules_version(&self) -> Option<RulesVersion> {
        Some(match self {
            Self::Place(_)
            | Self::Cancel { .. }
            | Self::Reduce { .. }
            | Self::Replace { .. }
            | Self::ConditionalReplace { .. }
            | Self::CancelAll { .. }
            | Self::SetDeadManSwitch { .. }
            | Self::Register { .. }
            | Self::SetKey(_)
            | Self::RevokeKey { .. }
            | Self::Deposit { .. }
            | Self::Withdraw { .. }
            | Self::TransferOut { .. }
            | Self::TransferIn(_)
            | Self::ApprovedTransferIn(_)
            | Self::ReturnTransfer(_)
            | Self::TransferBack { .. }
            | Self::ListAsset { .. }
            | Self::ListPair { .. }
            | Self::SetRules { .. }
            | Self::CollectFees { .. }
            | Self::ActivateRules { .. } => V1,
            Self::BuyWithQuote { .. } | Self::MoveShard => V2,
            Self::SetVenueStatus { .. }
            | Self::DelistPair { .. }
            | Self::ChangeTickSize { .. }
            | Self::SetAdministrators { .. }
            | Self::SetCustodians { .. }
            | Self::SetFrozen { .. }
            | Self::SetOwnerKey { .. }
            | Self::ReverseDeposit { .. } => Capability::Controls.get_first_version(),
            Self::PruneHistory(_) => Capability::Retention.get_first_version(),
            Self::NoOperation => Capability::Tags.get_first_version(),
            Self::GrantKey(_) | Self::AuthorizeEntry(_) | Self::EnterShard(_) => {
                Capability::Grants.get_first_version()
            }
            Self::SetFeeTier(_) => Capability::FeeTiers.get_first_version(),
            Self::SettleDebits(_) => Capability::DebitSettlement.get_first_version(),
            Self::PlaceStop(_) => Capability::Stops.get_first_version(),
            Self::SetProtection(_) => Capability::PriceProtection.get_first_version(),
            Self::MoveShards(_) => Capability::MovePlans.get_first_version(),
            #[cfg(feature = "next-rules")]
            Self::Echo(_) => RulesVersion::V7,
            Self::Unrecognized(_) => return None,
        })
    }
}

impl Event {
    /// Whether every release that has `rules` knows this event. If not, a shard under `rules` skips
    /// it without looking at its content, so that earlier and later releases compute equal results.
    ///
    /// The actions of version 2 count as supported under version 1, which rejects them.
    #[inline]
    pub fn is_supported(&self, rules: RulesVersion) -> bool {
        let fields = &*self.envelope;
        fields.extension.is_none()
            && (rules.has_capability(Capability::Streams)
                || (fields.stream.is_none() && fields.absent_tag_id.is_none()))
            && (fields.guard.is_none() || rules.has_capability(Capability::FundsGuards))
            && self.action.get_min_rules_version().is_some_and(|version| version <= rules.max(V2))
    }
}
