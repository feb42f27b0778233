"""The protocol's types. Generated from schema.txt by tools/generate_wire.py.

An enum with content is a union of one class per variant, in the order of the variant indexes.
In an open enum, the classes after the one with the tag "unrecognized" have a length prefix.
"""

from __future__ import annotations

from dataclasses import dataclass
from enum import StrEnum
from typing import ClassVar, TypeAlias

from .codec import (
    U8,
    U16,
    U32,
    U64,
    U128,
    Amount,
    Bytes,
    Digest,
    OpenEnum,
    OperatorId,
    PublicKey,
    RulesNumber,
    SealingKey,
    Signature,
)

ShardId: TypeAlias = U16
GroupId: TypeAlias = U16
AccountId: TypeAlias = U64
AssetId: TypeAlias = U32
PairId: TypeAlias = U32
OrderNumber: TypeAlias = U64
Price: TypeAlias = U64
Quantity: TypeAlias = U64
Timestamp: TypeAlias = U64


@dataclass(frozen=True, slots=True)
class Genesis:
    format_version: U32
    name: str
    checkpoint_interval: U64
    shard_groups: tuple[GroupId, ...]
    assets: tuple[str, ...]
    operators: tuple[Operator, Operator, Operator, Operator]
    custodians: Authority
    administrators: Authority
    markets: tuple[Market, ...]


@dataclass(frozen=True, slots=True)
class Operator:
    name: str
    signing_key: PublicKey
    tls_key: PublicKey
    sealing_key: SealingKey | None = None


@dataclass(frozen=True, slots=True)
class InitialBands:
    default_ppm: U32
    exceptions: tuple[PairBand, ...]


@dataclass(frozen=True, slots=True)
class PairBand:
    pair: PairId
    band_ppm: U32


@dataclass(frozen=True, slots=True)
class Authority:
    threshold: U8
    keys: tuple[PublicKey, ...]


@dataclass(frozen=True, slots=True)
class Market:
    pair: PairId
    name: str
    shard: ShardId
    base: AssetId
    quote: AssetId
    tick_size: Amount
    lot_size: Amount


@dataclass(frozen=True, slots=True)
class ClientMessageSubmit:
    tag: ClassVar[str] = "Submit"
    value: Bytes


@dataclass(frozen=True, slots=True)
class ClientMessageLogin:
    tag: ClassVar[str] = "Login"
    key: PublicKey
    signature: Signature


@dataclass(frozen=True, slots=True)
class ClientMessagePing:
    tag: ClassVar[str] = "Ping"
    call: U64


@dataclass(frozen=True, slots=True)
class ClientMessageRead:
    tag: ClassVar[str] = "Read"
    call: U64
    read: Read


@dataclass(frozen=True, slots=True)
class ClientMessageLookup:
    tag: ClassVar[str] = "Lookup"
    call: U64
    lookup: Lookup


@dataclass(frozen=True, slots=True)
class ClientMessageSubscribeMarket:
    tag: ClassVar[str] = "SubscribeMarket"
    shard: ShardId
    is_enabled: bool


@dataclass(frozen=True, slots=True)
class ClientMessageSetDelivery:
    tag: ClassVar[str] = "SetDelivery"
    value: DeliveryMode


@dataclass(frozen=True, slots=True)
class ClientMessageCallSource:
    tag: ClassVar[str] = "CallSource"
    call: U64
    group: GroupId
    request: SourceRequest


@dataclass(frozen=True, slots=True)
class ClientMessageHello:
    tag: ClassVar[str] = "Hello"
    protocol_version: U32


@dataclass(frozen=True, slots=True)
class ClientMessageGetSubkeys:
    tag: ClassVar[str] = "GetSubkeys"
    key: PublicKey


@dataclass(frozen=True, slots=True)
class ClientMessageSharedLogin:
    tag: ClassVar[str] = "SharedLogin"
    key: PublicKey
    statement: SharedLoginStatement
    signature: Signature


@dataclass(frozen=True, slots=True)
class ClientMessageRequestReadiness:
    tag: ClassVar[str] = "RequestReadiness"


@dataclass(frozen=True, slots=True)
class ClientMessageAnnounceMove:
    tag: ClassVar[str] = "AnnounceMove"
    value: GroupId


@dataclass(frozen=True, slots=True)
class ClientMessageSubmitCopy:
    tag: ClassVar[str] = "SubmitCopy"
    group: GroupId
    request: Bytes


ClientMessage: TypeAlias = (
    ClientMessageSubmit
    | ClientMessageLogin
    | ClientMessagePing
    | ClientMessageRead
    | ClientMessageLookup
    | ClientMessageSubscribeMarket
    | ClientMessageSetDelivery
    | ClientMessageCallSource
    | ClientMessageHello
    | ClientMessageGetSubkeys
    | ClientMessageSharedLogin
    | ClientMessageRequestReadiness
    | ClientMessageAnnounceMove
    | ClientMessageSubmitCopy
)


@dataclass(frozen=True, slots=True)
class SourceRequestSnapshot:
    tag: ClassVar[str] = "Snapshot"
    shard: ShardId
    offset: U64


@dataclass(frozen=True, slots=True)
class SourceRequestLookup:
    tag: ClassVar[str] = "Lookup"
    value: Lookup


@dataclass(frozen=True, slots=True)
class SourceRequestReportReadiness:
    tag: ClassVar[str] = "ReportReadiness"
    value: ReadinessReport


@dataclass(frozen=True, slots=True)
class SourceRequestStreamBlocks:
    tag: ClassVar[str] = "StreamBlocks"
    value: tuple[ShardId, ...]


@dataclass(frozen=True, slots=True)
class SourceRequestFinalProof:
    tag: ClassVar[str] = "FinalProof"
    value: ShardId


@dataclass(frozen=True, slots=True)
class SourceRequestPruneHistory:
    tag: ClassVar[str] = "PruneHistory"
    value: tuple[HistoryPrefix, ...]


SourceRequest: TypeAlias = (
    SourceRequestSnapshot
    | SourceRequestLookup
    | SourceRequestReportReadiness
    | SourceRequestStreamBlocks
    | SourceRequestFinalProof
    | SourceRequestPruneHistory
)


class DeliveryMode(StrEnum):
    PATHS = "Paths"
    COMPACT = "Compact"
    SIGNATURES = "Signatures"


@dataclass(frozen=True, slots=True)
class LoginStatement:
    operator: OperatorId
    challenge: Digest


@dataclass(frozen=True, slots=True)
class SharedLoginStatement:
    challenges: tuple[Digest, Digest, Digest, Digest]


@dataclass(frozen=True, slots=True)
class LookupOutcome:
    tag: ClassVar[str] = "Outcome"
    shard: ShardId
    account: AccountId
    key: PublicKey
    authorizer: Authorizer
    number: OrderNumber


@dataclass(frozen=True, slots=True)
class LookupAccountFeed:
    tag: ClassVar[str] = "AccountFeed"
    shard: ShardId
    account: AccountId
    key: PublicKey
    first_index: U64


@dataclass(frozen=True, slots=True)
class LookupMarketFeed:
    tag: ClassVar[str] = "MarketFeed"
    shard: ShardId
    first_index: U64


@dataclass(frozen=True, slots=True)
class LookupFeeds:
    tag: ClassVar[str] = "Feeds"
    value: tuple[FeedRange, ...]


Lookup: TypeAlias = LookupOutcome | LookupAccountFeed | LookupMarketFeed | LookupFeeds


@dataclass(frozen=True, slots=True)
class FeedRange:
    shard: ShardId
    reader: FeedReader | None
    first_index: U64
    last_index: U64


@dataclass(frozen=True, slots=True)
class FeedReader:
    account: AccountId
    key: PublicKey


@dataclass(frozen=True, slots=True)
class NodeMessageWelcome:
    tag: ClassVar[str] = "Welcome"
    protocol_version: U32
    cluster_id: Digest
    challenge: Digest
    time: Timestamp
    committee_changes: tuple[CertifiedCommitteeChange, ...]


@dataclass(frozen=True, slots=True)
class NodeMessageBatch:
    tag: ClassVar[str] = "Batch"
    value: ProvenLeaves


@dataclass(frozen=True, slots=True)
class NodeMessageRefused:
    tag: ClassVar[str] = "Refused"
    request: Digest
    cause: RefusalCause


@dataclass(frozen=True, slots=True)
class NodeMessagePong:
    tag: ClassVar[str] = "Pong"
    call: U64
    time: Timestamp


@dataclass(frozen=True, slots=True)
class NodeMessageReadReply:
    tag: ClassVar[str] = "ReadReply"
    call: U64
    answer: ReadAnswer
    signature: Signature


@dataclass(frozen=True, slots=True)
class NodeMessageLookupReply:
    tag: ClassVar[str] = "LookupReply"
    call: U64
    batches: tuple[ProvenLeaves, ...]


@dataclass(frozen=True, slots=True)
class NodeMessageCallRefused:
    tag: ClassVar[str] = "CallRefused"
    call: U64
    cause: RefusalCause


@dataclass(frozen=True, slots=True)
class NodeMessageError:
    tag: ClassVar[str] = "Error"
    description: str


@dataclass(frozen=True, slots=True)
class NodeMessageCommitteeChanged:
    tag: ClassVar[str] = "CommitteeChanged"
    value: tuple[CertifiedCommitteeChange, ...]


@dataclass(frozen=True, slots=True)
class NodeMessageCompactBatch:
    tag: ClassVar[str] = "CompactBatch"
    header: Header
    signature: Signature
    leaves: Bytes


@dataclass(frozen=True, slots=True)
class NodeMessageBatchSignature:
    tag: ClassVar[str] = "BatchSignature"
    group: GroupId
    header_digest: Digest
    signature: Signature
    leaf_count: U32


@dataclass(frozen=True, slots=True)
class NodeMessageShardMoved:
    tag: ClassVar[str] = "ShardMoved"
    shard: ShardId


@dataclass(frozen=True, slots=True)
class NodeMessageFinalStateChunk:
    tag: ClassVar[str] = "FinalStateChunk"
    call: U64
    chunk: Bytes
    is_last: bool


@dataclass(frozen=True, slots=True)
class NodeMessageVersions:
    tag: ClassVar[str] = "Versions"
    value: NodeVersions


@dataclass(frozen=True, slots=True)
class NodeMessageSubkeys:
    tag: ClassVar[str] = "Subkeys"
    key: PublicKey
    epoch: U32
    subkeys: tuple[Digest, Digest, Digest]


@dataclass(frozen=True, slots=True)
class NodeMessageGroupStarted:
    tag: ClassVar[str] = "GroupStarted"
    value: GroupId


@dataclass(frozen=True, slots=True)
class NodeMessageTopology:
    tag: ClassVar[str] = "Topology"
    value: ServedTopology


@dataclass(frozen=True, slots=True)
class NodeMessageReadiness:
    tag: ClassVar[str] = "Readiness"
    value: tuple[SourceReport, ...]


@dataclass(frozen=True, slots=True)
class NodeMessageSourceBlock:
    tag: ClassVar[str] = "SourceBlock"
    call: U64
    block: SourceBlock


@dataclass(frozen=True, slots=True)
class NodeMessageMoveAnnounced:
    tag: ClassVar[str] = "MoveAnnounced"
    value: GroupId


NodeMessage: TypeAlias = (
    NodeMessageWelcome
    | NodeMessageBatch
    | NodeMessageRefused
    | NodeMessagePong
    | NodeMessageReadReply
    | NodeMessageLookupReply
    | NodeMessageCallRefused
    | NodeMessageError
    | NodeMessageCommitteeChanged
    | NodeMessageCompactBatch
    | NodeMessageBatchSignature
    | NodeMessageShardMoved
    | NodeMessageFinalStateChunk
    | NodeMessageVersions
    | NodeMessageSubkeys
    | NodeMessageGroupStarted
    | NodeMessageTopology
    | NodeMessageReadiness
    | NodeMessageSourceBlock
    | NodeMessageMoveAnnounced
)


@dataclass(frozen=True, slots=True)
class SourceBlock:
    height: U64
    epoch: U32
    time: Timestamp
    skips_lost_sequences: bool
    requests: tuple[Bytes, ...]


@dataclass(frozen=True, slots=True)
class SourceReport:
    source: GroupId
    report: ReadinessReport


@dataclass(frozen=True, slots=True)
class ReadinessReport:
    definition: GroupDefinition
    signature: Signature


@dataclass(frozen=True, slots=True)
class ServedTopology:
    version: U64
    nodes: tuple[NodeAddress, ...]
    added_groups: tuple[AddedGroup, ...]


@dataclass(frozen=True, slots=True)
class NodeAddress:
    operator: OperatorId
    groups: tuple[GroupId, ...]
    client_address: str
    peer_address: str


@dataclass(frozen=True, slots=True)
class AddedGroup:
    group: GroupId
    shards: tuple[ShardId, ...]


@dataclass(frozen=True, slots=True)
class NodeVersions:
    latest_protocol_version: U32
    latest_rules_version: RulesNumber


class RefusalCause(OpenEnum):
    INVALID_SIGNATURE = "invalid_signature"
    UNKNOWN_SHARD = "unknown_shard"
    EXPIRED = "expired"
    TOO_FAR_AHEAD = "too_far_ahead"
    RATE_LIMITED = "rate_limited"
    OVERLOADED = "overloaded"
    UNAVAILABLE = "unavailable"
    DISK_FULL = "disk_full"
    UNAUTHORIZED = "unauthorized"
    INVALID_SEAL = "invalid_seal"
    PRUNED = "pruned"


@dataclass(frozen=True, slots=True)
class Request:
    shard: ShardId
    account: AccountId
    key: PublicKey
    after: OrderNumber | None
    expires_at: Timestamp
    events: tuple[Event, ...]
    approvals: tuple[Approval, ...]


@dataclass(frozen=True, slots=True)
class Approval:
    key: PublicKey
    expires_at: Timestamp
    signature: Signature


@dataclass(frozen=True, slots=True)
class ApprovalStatement:
    shard: ShardId
    account: AccountId
    events: tuple[Event, ...]
    expires_at: Timestamp


@dataclass(frozen=True, slots=True)
class Event:
    number: OrderNumber
    action: Action


@dataclass(frozen=True, slots=True)
class ActionPlace:
    tag: ClassVar[str] = "place"
    value: Order


@dataclass(frozen=True, slots=True)
class ActionCancel:
    tag: ClassVar[str] = "cancel"
    pair: PairId
    target: OrderNumber


@dataclass(frozen=True, slots=True)
class ActionReduce:
    tag: ClassVar[str] = "reduce"
    pair: PairId
    target: OrderNumber
    quantity: Quantity


@dataclass(frozen=True, slots=True)
class ActionReplace:
    tag: ClassVar[str] = "replace"
    target: OrderNumber
    order: Order


@dataclass(frozen=True, slots=True)
class ActionCancelAll:
    tag: ClassVar[str] = "cancel_all"
    pair: PairId


@dataclass(frozen=True, slots=True)
class ActionRegister:
    tag: ClassVar[str] = "register"
    owner_key: PublicKey


@dataclass(frozen=True, slots=True)
class ActionDeposit:
    tag: ClassVar[str] = "deposit"
    asset: AssetId
    amount: Amount


@dataclass(frozen=True, slots=True)
class ActionWithdraw:
    tag: ClassVar[str] = "withdraw"
    asset: AssetId
    amount: Amount
    address: str


@dataclass(frozen=True, slots=True)
class ActionTransferOut:
    tag: ClassVar[str] = "transfer_out"
    destination: ShardId
    asset: AssetId
    amount: Amount


@dataclass(frozen=True, slots=True)
class ActionTransferIn:
    tag: ClassVar[str] = "transfer_in"
    value: TransferProof


@dataclass(frozen=True, slots=True)
class ActionSetKey:
    tag: ClassVar[str] = "set_key"
    value: ApiKey


@dataclass(frozen=True, slots=True)
class ActionRevokeKey:
    tag: ClassVar[str] = "revoke_key"
    key: PublicKey


@dataclass(frozen=True, slots=True)
class ActionSetDeadManSwitch:
    tag: ClassVar[str] = "set_dead_man_switch"
    timeout_ms: U32 | None


@dataclass(frozen=True, slots=True)
class ActionListAsset:
    tag: ClassVar[str] = "list_asset"
    asset: AssetId
    name: str


@dataclass(frozen=True, slots=True)
class ActionListPair:
    tag: ClassVar[str] = "list_pair"
    market: Market
    rules: MarketRules


@dataclass(frozen=True, slots=True)
class ActionSetRules:
    tag: ClassVar[str] = "set_rules"
    pair: PairId
    rules: MarketRules
    expected_rules: MarketRules | None


@dataclass(frozen=True, slots=True)
class ActionCollectFees:
    tag: ClassVar[str] = "collect_fees"
    asset: AssetId


@dataclass(frozen=True, slots=True)
class ActionApprovedTransferIn:
    tag: ClassVar[str] = "approved_transfer_in"
    value: TransferProof


@dataclass(frozen=True, slots=True)
class ActionConditionalReplace:
    tag: ClassVar[str] = "conditional_replace"
    target: OrderNumber
    order: Order
    open_quantity: Quantity


@dataclass(frozen=True, slots=True)
class ActionActivateRules:
    tag: ClassVar[str] = "activate_rules"
    version: RulesNumber


@dataclass(frozen=True, slots=True)
class ActionTagged:
    tag: ClassVar[str] = "tagged"
    value: TaggedAction


@dataclass(frozen=True, slots=True)
class ActionMoveShard:
    tag: ClassVar[str] = "move_shard"


@dataclass(frozen=True, slots=True)
class ActionBuyWithQuote:
    tag: ClassVar[str] = "buy_with_quote"
    pair: PairId
    amount: Amount
    self_trade: SelfTradePrevention


@dataclass(frozen=True, slots=True)
class ActionSetVenueStatus:
    tag: ClassVar[str] = "set_venue_status"
    status: MarketStatus
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class ActionDelistPair:
    tag: ClassVar[str] = "delist_pair"
    pair: PairId


@dataclass(frozen=True, slots=True)
class ActionChangeTickSize:
    tag: ClassVar[str] = "change_tick_size"
    pair: PairId
    successor: PairId
    tick_size: Amount


@dataclass(frozen=True, slots=True)
class ActionSetAdministrators:
    tag: ClassVar[str] = "set_administrators"
    authority: Authority
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class ActionSetCustodians:
    tag: ClassVar[str] = "set_custodians"
    authority: Authority
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class ActionSetFrozen:
    tag: ClassVar[str] = "set_frozen"
    is_frozen: bool
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class ActionSetOwnerKey:
    tag: ClassVar[str] = "set_owner_key"
    owner_key: PublicKey
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class ActionReverseDeposit:
    tag: ClassVar[str] = "reverse_deposit"
    asset: AssetId
    amount: Amount


@dataclass(frozen=True, slots=True)
class ActionBot:
    tag: ClassVar[str] = "bot"
    bot: U8
    action: Action


@dataclass(frozen=True, slots=True)
class ActionDependent:
    tag: ClassVar[str] = "dependent"
    predecessor: OrderNumber
    action: Action


@dataclass(frozen=True, slots=True)
class ActionConditional:
    tag: ClassVar[str] = "conditional"
    condition: Condition
    action: Action


@dataclass(frozen=True, slots=True)
class ActionReturnTransfer:
    tag: ClassVar[str] = "return_transfer"
    value: TransferProof


@dataclass(frozen=True, slots=True)
class ActionTransferBack:
    tag: ClassVar[str] = "transfer_back"
    source: ShardId
    asset: AssetId
    amount: Amount


@dataclass(frozen=True, slots=True)
class ActionNoOperation:
    tag: ClassVar[str] = "no_operation"


@dataclass(frozen=True, slots=True)
class ActionExtended:
    tag: ClassVar[str] = "extended"
    extension: Bytes
    action: Action


@dataclass(frozen=True, slots=True)
class ActionStreamed:
    tag: ClassVar[str] = "streamed"
    position: StreamPosition
    action: Action


@dataclass(frozen=True, slots=True)
class ActionUnlessTagged:
    tag: ClassVar[str] = "unless_tagged"
    id: str
    action: Action


@dataclass(frozen=True, slots=True)
class ActionGuarded:
    tag: ClassVar[str] = "guarded"
    guard: FundsGuard
    action: Action


@dataclass(frozen=True, slots=True)
class ActionUnrecognized:
    tag: ClassVar[str] = "unrecognized"
    index: U32
    content: Bytes


@dataclass(frozen=True, slots=True)
class ActionGrantKey:
    tag: ClassVar[str] = "grant_key"
    value: ApiKey


@dataclass(frozen=True, slots=True)
class ActionAuthorizeEntry:
    tag: ClassVar[str] = "authorize_entry"
    value: ShardId


@dataclass(frozen=True, slots=True)
class ActionEnterShard:
    tag: ClassVar[str] = "enter_shard"
    value: EntryProof


@dataclass(frozen=True, slots=True)
class ActionSetProtection:
    tag: ClassVar[str] = "set_protection"
    value: ProtectionChange


@dataclass(frozen=True, slots=True)
class ActionMoveShards:
    tag: ClassVar[str] = "move_shards"
    value: MovePlan


@dataclass(frozen=True, slots=True)
class ActionPruneHistory:
    tag: ClassVar[str] = "prune_history"
    value: HistoryPrefix


@dataclass(frozen=True, slots=True)
class ActionPlaceStop:
    tag: ClassVar[str] = "place_stop"
    value: StopPlacement


@dataclass(frozen=True, slots=True)
class ActionSetFeeTier:
    tag: ClassVar[str] = "set_fee_tier"
    value: FeeTierChange


@dataclass(frozen=True, slots=True)
class ActionSettleDebits:
    tag: ClassVar[str] = "settle_debits"
    value: DebitRange


Action: TypeAlias = (
    ActionPlace
    | ActionCancel
    | ActionReduce
    | ActionReplace
    | ActionCancelAll
    | ActionRegister
    | ActionDeposit
    | ActionWithdraw
    | ActionTransferOut
    | ActionTransferIn
    | ActionSetKey
    | ActionRevokeKey
    | ActionSetDeadManSwitch
    | ActionListAsset
    | ActionListPair
    | ActionSetRules
    | ActionCollectFees
    | ActionApprovedTransferIn
    | ActionConditionalReplace
    | ActionActivateRules
    | ActionTagged
    | ActionMoveShard
    | ActionBuyWithQuote
    | ActionSetVenueStatus
    | ActionDelistPair
    | ActionChangeTickSize
    | ActionSetAdministrators
    | ActionSetCustodians
    | ActionSetFrozen
    | ActionSetOwnerKey
    | ActionReverseDeposit
    | ActionBot
    | ActionDependent
    | ActionConditional
    | ActionReturnTransfer
    | ActionTransferBack
    | ActionNoOperation
    | ActionExtended
    | ActionStreamed
    | ActionUnlessTagged
    | ActionGuarded
    | ActionUnrecognized
    | ActionGrantKey
    | ActionAuthorizeEntry
    | ActionEnterShard
    | ActionSetProtection
    | ActionMoveShards
    | ActionPruneHistory
    | ActionPlaceStop
    | ActionSetFeeTier
    | ActionSettleDebits
)


@dataclass(frozen=True, slots=True)
class FundsGuardOrder:
    tag: ClassVar[str] = "order"
    min_escrow: Amount
    other_funds: Amount | None


@dataclass(frozen=True, slots=True)
class FundsGuardDebit:
    tag: ClassVar[str] = "debit"
    sequence: U64


FundsGuard: TypeAlias = FundsGuardOrder | FundsGuardDebit


@dataclass(frozen=True, slots=True)
class DebitRange:
    first_sequence: U64
    last_sequence: U64


@dataclass(frozen=True, slots=True)
class HistoryPrefix:
    group: GroupId
    end_height: U64


@dataclass(frozen=True, slots=True)
class FeeTierChange:
    tier: FeeRates | None
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class FeeRates:
    maker_fee_ppm: U32
    taker_fee_ppm: U32
    maker_rebate_ppm: U32


@dataclass(frozen=True, slots=True)
class StopPlacement:
    stop_order: StopOrder
    target: ReplaceTarget | None


@dataclass(frozen=True, slots=True)
class StopOrder:
    order: Order
    stop_price: Price
    take_profit_price: Price | None


@dataclass(frozen=True, slots=True)
class ReplaceTarget:
    number: OrderNumber
    open_quantity: Quantity | None


@dataclass(frozen=True, slots=True)
class ConditionOwnerKey:
    tag: ClassVar[str] = "owner_key"
    value: PublicKey


@dataclass(frozen=True, slots=True)
class ConditionProposedAt:
    tag: ClassVar[str] = "proposed_at"
    value: Timestamp


@dataclass(frozen=True, slots=True)
class ConditionRecoveryEpoch:
    tag: ClassVar[str] = "recovery_epoch"
    value: U64


@dataclass(frozen=True, slots=True)
class ConditionExistingAccount:
    tag: ClassVar[str] = "existing_account"


Condition: TypeAlias = (
    ConditionOwnerKey | ConditionProposedAt | ConditionRecoveryEpoch | ConditionExistingAccount
)


@dataclass(frozen=True, slots=True)
class StreamPosition:
    stream: U64
    index: U64
    after: U64 | None


@dataclass(frozen=True, slots=True)
class TaggedAction:
    tag: Tag
    known_tag_count: U64
    action: Action


@dataclass(frozen=True, slots=True)
class Tag:
    id: str
    metadata: str


class Authorizer(StrEnum):
    ACCOUNT = "account"
    CUSTODIANS = "custodians"
    ADMINISTRATORS = "administrators"
    ACCOUNT_MANAGEMENT = "account_management"


@dataclass(frozen=True, slots=True)
class Order:
    pair: PairId
    side: Side
    price: Price | None
    quantity: Quantity
    time_in_force: TimeInForce
    self_trade: SelfTradePrevention


class Side(StrEnum):
    BUY = "buy"
    SELL = "sell"


@dataclass(frozen=True, slots=True)
class TimeInForceGtc:
    tag: ClassVar[str] = "gtc"


@dataclass(frozen=True, slots=True)
class TimeInForceIoc:
    tag: ClassVar[str] = "ioc"


@dataclass(frozen=True, slots=True)
class TimeInForceFok:
    tag: ClassVar[str] = "fok"


@dataclass(frozen=True, slots=True)
class TimeInForcePostOnly:
    tag: ClassVar[str] = "post_only"


@dataclass(frozen=True, slots=True)
class TimeInForceGoodTillTime:
    tag: ClassVar[str] = "good_till_time"
    value: Timestamp


TimeInForce: TypeAlias = (
    TimeInForceGtc | TimeInForceIoc | TimeInForceFok | TimeInForcePostOnly | TimeInForceGoodTillTime
)


class SelfTradePrevention(StrEnum):
    CANCEL_MAKER = "cancel_maker"
    CANCEL_TAKER = "cancel_taker"
    CANCEL_BOTH = "cancel_both"


@dataclass(frozen=True, slots=True)
class ApiKey:
    key: PublicKey
    scopes: Scopes


@dataclass(frozen=True, slots=True)
class Scopes:
    read: bool
    trade: bool
    withdraw: bool


@dataclass(frozen=True, slots=True)
class MarketRules:
    status: MarketStatus
    maker_fee_ppm: U32
    taker_fee_ppm: U32
    price_band: PriceBand | None
    min_notional: Amount
    max_open_orders: U32 | None


class MarketStatus(StrEnum):
    OPEN = "open"
    CANCEL_ONLY = "cancel_only"
    HALTED = "halted"


@dataclass(frozen=True, slots=True)
class PriceBand:
    min: Price
    max: Price


class TradingMode(StrEnum):
    NORMAL = "normal"
    LIMIT_ONLY = "limit_only"
    POST_ONLY = "post_only"


@dataclass(frozen=True, slots=True)
class Protection:
    mode: TradingMode
    band_ppm: U32
    band_window_s: U32


@dataclass(frozen=True, slots=True)
class ProtectionChange:
    pair: PairId
    mode: TradingMode | None
    band_ppm: U32 | None
    band_window_s: U32 | None
    proposed_at: Timestamp


@dataclass(frozen=True, slots=True)
class TransferProof:
    source: ShardId
    transfer_index: U64
    asset: AssetId
    asset_name: str
    amount: Amount
    number: OrderNumber
    sequence: U64
    feed_index: U64
    proof: MerkleProof
    certificate: SignedHeader
    signer_epoch: U32


@dataclass(frozen=True, slots=True)
class MovePlan:
    groups: tuple[ReadinessCertificate, ...]


@dataclass(frozen=True, slots=True)
class ReadinessCertificate:
    definition: GroupDefinition
    signer_epoch: U32
    signatures: tuple[OperatorSignature, ...]


@dataclass(frozen=True, slots=True)
class GroupDefinition:
    group: GroupId
    shards: tuple[MovedShard, ...]


@dataclass(frozen=True, slots=True)
class MovedShard:
    shard: ShardId
    source: GroupId


@dataclass(frozen=True, slots=True)
class EntryProof:
    keys: RegistryKeys
    number: OrderNumber
    sequence: U64
    feed_index: U64
    proof: MerkleProof
    certificate: SignedHeader
    signer_epoch: U32


@dataclass(frozen=True, slots=True)
class RegistryKeys:
    owner_key: PublicKey
    owner_proposed_at: Timestamp
    owner_replacement: Timestamp | None
    grants: tuple[Grant, ...]


@dataclass(frozen=True, slots=True)
class Grant:
    api_key: ApiKey
    version: U64


@dataclass(frozen=True, slots=True)
class Receipt:
    format_version: U32
    update: AccountUpdate
    proof: MerkleProof
    certificate: SignedHeader
    committee_changes: tuple[CertifiedCommitteeChange, ...]


@dataclass(frozen=True, slots=True)
class ProvenLeaves:
    header: SignedHeader
    leaves: tuple[ProvenLeaf, ...]


@dataclass(frozen=True, slots=True)
class ProvenLeaf:
    bytes: Bytes
    proof: MerkleProof


@dataclass(frozen=True, slots=True)
class MerkleProof:
    leaf_index: U32
    siblings: tuple[Digest, ...]


@dataclass(frozen=True, slots=True)
class SignedHeader:
    header: Header
    signatures: tuple[OperatorSignature, ...]


@dataclass(frozen=True, slots=True)
class Header:
    epoch: U32
    group: GroupId
    height: U64
    parent: Digest
    block: Digest
    requests_digest: Digest
    time: Timestamp
    outcomes_root: Digest
    state_root: Digest


@dataclass(frozen=True, slots=True)
class OperatorSignature:
    operator: OperatorId
    signature: Signature


@dataclass(frozen=True, slots=True)
class CommitteeChange:
    epoch: U32
    seat: OperatorId
    operator: Operator


@dataclass(frozen=True, slots=True)
class CertifiedCommitteeChange:
    change: CommitteeChange
    signatures: tuple[OperatorSignature, ...]


@dataclass(frozen=True, slots=True)
class LeafUntimedAccount:
    tag: ClassVar[str] = "untimed_account"
    value: UntimedAccountUpdate


@dataclass(frozen=True, slots=True)
class LeafUntimedMarket:
    tag: ClassVar[str] = "untimed_market"
    value: UntimedMarketUpdate


@dataclass(frozen=True, slots=True)
class LeafAccount:
    tag: ClassVar[str] = "account"
    value: AccountUpdate


@dataclass(frozen=True, slots=True)
class LeafMarket:
    tag: ClassVar[str] = "market"
    value: MarketUpdate


Leaf: TypeAlias = LeafUntimedAccount | LeafUntimedMarket | LeafAccount | LeafMarket


@dataclass(frozen=True, slots=True)
class UntimedAccountUpdate:
    shard: ShardId
    account: AccountId
    feed_index: U64 | None
    records: tuple[Record, ...]


@dataclass(frozen=True, slots=True)
class UntimedMarketUpdate:
    shard: ShardId
    feed_index: U64
    changes: tuple[BookChange, ...]


@dataclass(frozen=True, slots=True)
class AccountUpdate:
    shard: ShardId
    account: AccountId
    feed_index: U64 | None
    records: tuple[Record, ...]
    time: Timestamp | None


@dataclass(frozen=True, slots=True)
class RecordExecuted:
    tag: ClassVar[str] = "executed"
    sequence: U64
    event: Event
    outcome: Outcome


@dataclass(frozen=True, slots=True)
class RecordMakerFill:
    tag: ClassVar[str] = "maker_fill"
    sequence: U64
    fill_index: U32
    pair: PairId
    order: OrderNumber
    side: Side
    fill: Fill
    open_quantity: Quantity


@dataclass(frozen=True, slots=True)
class RecordOrderRemoved:
    tag: ClassVar[str] = "order_removed"
    sequence: U64
    pair: PairId
    order: OrderNumber
    quantity: Quantity
    cause: RemovalCause


@dataclass(frozen=True, slots=True)
class RecordSkipped:
    tag: ClassVar[str] = "skipped"
    request: Digest
    event: Event
    cause: SkipCause


@dataclass(frozen=True, slots=True)
class RecordTagged:
    tag: ClassVar[str] = "tagged"
    number: OrderNumber
    event_tag: Tag
    tag_count: U64


@dataclass(frozen=True, slots=True)
class RecordBot:
    tag: ClassVar[str] = "bot"
    number: OrderNumber
    bot: U8


@dataclass(frozen=True, slots=True)
class RecordSkippedPart:
    tag: ClassVar[str] = "skipped_part"
    request: Digest
    cause: SkipCause


@dataclass(frozen=True, slots=True)
class RecordUnrecognized:
    tag: ClassVar[str] = "unrecognized"
    index: U32
    content: Bytes


@dataclass(frozen=True, slots=True)
class RecordRemainderCancelled:
    tag: ClassVar[str] = "remainder_cancelled"
    value: CancelledRemainder


@dataclass(frozen=True, slots=True)
class RecordTriggered:
    tag: ClassVar[str] = "triggered"
    value: TriggeredOrder


@dataclass(frozen=True, slots=True)
class RecordRebate:
    tag: ClassVar[str] = "rebate"
    value: Rebate


Record: TypeAlias = (
    RecordExecuted
    | RecordMakerFill
    | RecordOrderRemoved
    | RecordSkipped
    | RecordTagged
    | RecordBot
    | RecordSkippedPart
    | RecordUnrecognized
    | RecordRemainderCancelled
    | RecordTriggered
    | RecordRebate
)


@dataclass(frozen=True, slots=True)
class Rebate:
    sequence: U64
    fill_index: U32
    amount: Amount


@dataclass(frozen=True, slots=True)
class TriggeredOrder:
    sequence: U64
    number: OrderNumber
    order: Order
    outcome: Outcome


@dataclass(frozen=True, slots=True)
class CancelledRemainder:
    sequence: U64
    order: OrderNumber
    cause: RemovalCause


@dataclass(frozen=True, slots=True)
class OutcomePlaced:
    tag: ClassVar[str] = "placed"
    fills: tuple[Fill, ...]
    open_quantity: Quantity
    cancelled_quantity: Quantity


@dataclass(frozen=True, slots=True)
class OutcomeReduced:
    tag: ClassVar[str] = "reduced"
    cancelled_quantity: Quantity
    open_quantity: Quantity


@dataclass(frozen=True, slots=True)
class OutcomeCancelledAll:
    tag: ClassVar[str] = "cancelled_all"
    order_count: U64


@dataclass(frozen=True, slots=True)
class OutcomeApplied:
    tag: ClassVar[str] = "applied"


@dataclass(frozen=True, slots=True)
class OutcomeRejected:
    tag: ClassVar[str] = "rejected"
    value: RejectReason


@dataclass(frozen=True, slots=True)
class OutcomeTransferredOut:
    tag: ClassVar[str] = "transferred_out"
    transfer_index: U64
    asset_name: str


@dataclass(frozen=True, slots=True)
class OutcomeFeesCollected:
    tag: ClassVar[str] = "fees_collected"
    amount: Amount


@dataclass(frozen=True, slots=True)
class OutcomeUnrecognized:
    tag: ClassVar[str] = "unrecognized"
    index: U32
    content: Bytes


@dataclass(frozen=True, slots=True)
class OutcomeEntryAuthorized:
    tag: ClassVar[str] = "entry_authorized"
    value: RegistryKeys


Outcome: TypeAlias = (
    OutcomePlaced
    | OutcomeReduced
    | OutcomeCancelledAll
    | OutcomeApplied
    | OutcomeRejected
    | OutcomeTransferredOut
    | OutcomeFeesCollected
    | OutcomeUnrecognized
    | OutcomeEntryAuthorized
)


@dataclass(frozen=True, slots=True)
class Fill:
    price: Price
    quantity: Quantity
    fee: Amount


class RemovalCause(OpenEnum):
    SELF_TRADE = "self_trade"
    EXPIRED = "expired"
    DEAD_MAN_SWITCH = "dead_man_switch"
    ACCOUNT_FROZEN = "account_frozen"
    OWNER_KEY_REPLACED = "owner_key_replaced"
    PAIR_DELISTED = "pair_delisted"
    DYNAMIC_BAND = "dynamic_band"


class SkipCause(OpenEnum):
    DUPLICATE = "duplicate"
    UNAUTHORIZED = "unauthorized"
    PREDECESSOR_MISSING = "predecessor_missing"
    TOO_MANY_WAITING = "too_many_waiting"
    TOO_MANY_FUTURE_NUMBERS = "too_many_future_numbers"
    DUPLICATE_TAG = "duplicate_tag"
    STALE_TAG_COUNT = "stale_tag_count"
    INVALID_TAG = "invalid_tag"
    UNSUPPORTED_TAG = "unsupported_tag"
    INVALID_BOT = "invalid_bot"
    PREDECESSOR_SKIPPED = "predecessor_skipped"
    UNSUPPORTED_EVENT = "unsupported_event"
    MALFORMED_PAYLOAD = "malformed_payload"
    WRONG_CLASS = "wrong_class"
    FUNDS_CHANGED = "funds_changed"
    TOO_MANY_UNSETTLED_DEBITS = "too_many_unsettled_debits"


class RejectReason(OpenEnum):
    UNKNOWN_PAIR = "unknown_pair"
    MARKET_HALTED = "market_halted"
    CANCEL_ONLY = "cancel_only"
    UNKNOWN_TARGET = "unknown_target"
    INVALID_QUANTITY = "invalid_quantity"
    INVALID_PRICE = "invalid_price"
    OVERFLOW = "overflow"
    ALREADY_EXPIRED = "already_expired"
    OUTSIDE_PRICE_BAND = "outside_price_band"
    BELOW_MIN_NOTIONAL = "below_min_notional"
    TOO_MANY_OPEN_ORDERS = "too_many_open_orders"
    INSUFFICIENT_ESCROW = "insufficient_escrow"
    WOULD_CROSS = "would_cross"
    INSUFFICIENT_LIQUIDITY = "insufficient_liquidity"
    UNKNOWN_ASSET = "unknown_asset"
    ALREADY_REGISTERED = "already_registered"
    UNKNOWN_ACCOUNT = "unknown_account"
    INVALID_ADDRESS = "invalid_address"
    INVALID_DESTINATION = "invalid_destination"
    INVALID_TRANSFER_PROOF = "invalid_transfer_proof"
    TRANSFER_ALREADY_CREDITED = "transfer_already_credited"
    INVALID_KEY = "invalid_key"
    UNKNOWN_KEY = "unknown_key"
    TOO_MANY_KEYS = "too_many_keys"
    ALREADY_LISTED = "already_listed"
    INVALID_LISTING = "invalid_listing"
    INVALID_RULES = "invalid_rules"
    RETIRED_TRANSFER_SIGNERS = "retired_transfer_signers"
    TARGET_CHANGED = "target_changed"
    FUTURE_TRANSFER_EPOCH = "future_transfer_epoch"
    TOO_MANY_FILLS = "too_many_fills"
    RULES_CHANGED = "rules_changed"
    RULES_ALREADY_ACTIVE = "rules_already_active"
    SCAN_LIMIT_EXCEEDED = "scan_limit_exceeded"
    SHARD_NOT_MOVABLE = "shard_not_movable"
    UNSUPPORTED_ACTION = "unsupported_action"
    ACCOUNT_FROZEN = "account_frozen"
    PAIR_DELISTED = "pair_delisted"
    SUPERSEDED = "superseded"
    INVALID_AUTHORITY = "invalid_authority"
    TRANSFER_RETURNED = "transfer_returned"
    WRONG_OWNER = "wrong_owner"
    NOT_REGISTRY = "not_registry"
    INVALID_ENTRY_PROOF = "invalid_entry_proof"
    ALREADY_ENTERED = "already_entered"
    LIMIT_ONLY_MODE = "limit_only_mode"
    POST_ONLY_MODE = "post_only_mode"
    OUTSIDE_DYNAMIC_BAND = "outside_dynamic_band"
    WOULD_TRIGGER = "would_trigger"
    INVALID_TAKE_PROFIT = "invalid_take_profit"
    TARGET_WITHOUT_STOP = "target_without_stop"


@dataclass(frozen=True, slots=True)
class MarketUpdate:
    shard: ShardId
    feed_index: U64
    changes: tuple[BookChange, ...]
    trade_ids: tuple[ShardTradeId, ...]
    statuses: tuple[PairStatus, ...]
    time: Timestamp | None


@dataclass(frozen=True, slots=True)
class PairStatus:
    pair: PairId
    status: MarketStatus
    mode: TradingMode


@dataclass(frozen=True, slots=True)
class ShardTradeId:
    sequence: U64
    fill_index: U32


@dataclass(frozen=True, slots=True)
class BookChange:
    kind: BookChangeKind
    pair: PairId
    order_sequence: U64
    side: Side
    price: Price
    quantity: Quantity


class BookChangeKind(StrEnum):
    ADDED = "added"
    REMOVED = "removed"
    TRADED = "traded"


@dataclass(frozen=True, slots=True)
class Read:
    shard: ShardId
    min_height: U64
    min_time: Timestamp
    query: Query


@dataclass(frozen=True, slots=True)
class QueryDepth:
    tag: ClassVar[str] = "depth"
    pair: PairId
    max_levels: U32


@dataclass(frozen=True, slots=True)
class QueryAccount:
    tag: ClassVar[str] = "account"
    account: AccountId
    key: PublicKey
    query: AccountQuery


@dataclass(frozen=True, slots=True)
class QueryMarkets:
    tag: ClassVar[str] = "markets"


@dataclass(frozen=True, slots=True)
class QueryBookOrders:
    tag: ClassVar[str] = "book_orders"
    pair: PairId
    side: Side
    after: tuple[Price, U64] | None
    max_count: U32


@dataclass(frozen=True, slots=True)
class QueryControls:
    tag: ClassVar[str] = "controls"


@dataclass(frozen=True, slots=True)
class QueryFeedIndexes:
    tag: ClassVar[str] = "feed_indexes"
    value: tuple[FeedReader, ...]


@dataclass(frozen=True, slots=True)
class QueryOwnerKeys:
    tag: ClassVar[str] = "owner_keys"
    key: PublicKey
    accounts: tuple[AccountId, ...]


@dataclass(frozen=True, slots=True)
class QueryRegistrations:
    tag: ClassVar[str] = "registrations"
    value: tuple[AccountId, ...]


@dataclass(frozen=True, slots=True)
class QueryAccountOwners:
    tag: ClassVar[str] = "account_owners"
    value: tuple[AccountId, ...]


@dataclass(frozen=True, slots=True)
class QueryCatalog:
    tag: ClassVar[str] = "catalog"


Query: TypeAlias = (
    QueryDepth
    | QueryAccount
    | QueryMarkets
    | QueryBookOrders
    | QueryControls
    | QueryFeedIndexes
    | QueryOwnerKeys
    | QueryRegistrations
    | QueryAccountOwners
    | QueryCatalog
)


@dataclass(frozen=True, slots=True)
class AccountQuerySummary:
    tag: ClassVar[str] = "summary"


@dataclass(frozen=True, slots=True)
class AccountQueryOpenOrders:
    tag: ClassVar[str] = "open_orders"
    first: OrderNumber
    max_count: U32


@dataclass(frozen=True, slots=True)
class AccountQueryOrderStatus:
    tag: ClassVar[str] = "order_status"
    authorizer: Authorizer
    number: OrderNumber


@dataclass(frozen=True, slots=True)
class AccountQuerySettings:
    tag: ClassVar[str] = "settings"


@dataclass(frozen=True, slots=True)
class AccountQueryControls:
    tag: ClassVar[str] = "controls"


@dataclass(frozen=True, slots=True)
class AccountQueryGrants:
    tag: ClassVar[str] = "grants"


@dataclass(frozen=True, slots=True)
class AccountQueryFunds:
    tag: ClassVar[str] = "funds"
    value: tuple[TransferId, ...]


@dataclass(frozen=True, slots=True)
class AccountQueryDetailedOrders:
    tag: ClassVar[str] = "detailed_orders"
    first: OrderNumber
    max_count: U32


@dataclass(frozen=True, slots=True)
class AccountQueryFeeTier:
    tag: ClassVar[str] = "fee_tier"


@dataclass(frozen=True, slots=True)
class AccountQueryDebits:
    tag: ClassVar[str] = "debits"


@dataclass(frozen=True, slots=True)
class AccountQueryTransferStates:
    tag: ClassVar[str] = "transfer_states"
    value: tuple[DebitId, ...]


AccountQuery: TypeAlias = (
    AccountQuerySummary
    | AccountQueryOpenOrders
    | AccountQueryOrderStatus
    | AccountQuerySettings
    | AccountQueryControls
    | AccountQueryGrants
    | AccountQueryFunds
    | AccountQueryDetailedOrders
    | AccountQueryFeeTier
    | AccountQueryDebits
    | AccountQueryTransferStates
)


@dataclass(frozen=True, slots=True)
class ReadAnswer:
    epoch: U32
    read: Read
    height: U64
    time: Timestamp
    sequence: U64
    result: ReadResult


@dataclass(frozen=True, slots=True)
class ReadResultOk:
    tag: ClassVar[str] = "Ok"
    value: QueryResult


@dataclass(frozen=True, slots=True)
class ReadResultErr:
    tag: ClassVar[str] = "Err"
    value: QueryError


ReadResult: TypeAlias = ReadResultOk | ReadResultErr


class QueryError(OpenEnum):
    UNKNOWN_PAIR = "unknown_pair"
    UNAUTHORIZED = "unauthorized"


@dataclass(frozen=True, slots=True)
class QueryResultDepth:
    tag: ClassVar[str] = "depth"
    value: Depth


@dataclass(frozen=True, slots=True)
class QueryResultSummary:
    tag: ClassVar[str] = "summary"
    value: AccountSummary


@dataclass(frozen=True, slots=True)
class QueryResultOpenOrders:
    tag: ClassVar[str] = "open_orders"
    value: tuple[OpenOrder, ...]


@dataclass(frozen=True, slots=True)
class QueryResultOrderStatus:
    tag: ClassVar[str] = "order_status"
    value: OrderStatus


@dataclass(frozen=True, slots=True)
class QueryResultMarkets:
    tag: ClassVar[str] = "markets"
    value: ShardMarkets


@dataclass(frozen=True, slots=True)
class QueryResultBookOrders:
    tag: ClassVar[str] = "book_orders"
    value: BookOrders


@dataclass(frozen=True, slots=True)
class QueryResultSettings:
    tag: ClassVar[str] = "settings"
    value: AccountSettings


@dataclass(frozen=True, slots=True)
class QueryResultShardControls:
    tag: ClassVar[str] = "shard_controls"
    value: ShardControls


@dataclass(frozen=True, slots=True)
class QueryResultAccountControls:
    tag: ClassVar[str] = "account_controls"
    value: AccountControls


@dataclass(frozen=True, slots=True)
class QueryResultFeedIndexes:
    tag: ClassVar[str] = "feed_indexes"
    value: tuple[U64, ...]


@dataclass(frozen=True, slots=True)
class QueryResultOwnerKeys:
    tag: ClassVar[str] = "owner_keys"
    value: tuple[PublicKey | None, ...]


@dataclass(frozen=True, slots=True)
class QueryResultRegistrations:
    tag: ClassVar[str] = "registrations"
    value: tuple[bool, ...]


@dataclass(frozen=True, slots=True)
class QueryResultCatalog:
    tag: ClassVar[str] = "catalog"
    value: ShardCatalog


@dataclass(frozen=True, slots=True)
class QueryResultGrants:
    tag: ClassVar[str] = "grants"
    value: AccountGrants


@dataclass(frozen=True, slots=True)
class QueryResultFunds:
    tag: ClassVar[str] = "funds"
    value: ShardFunds


@dataclass(frozen=True, slots=True)
class QueryResultDetailedOrders:
    tag: ClassVar[str] = "detailed_orders"
    value: tuple[DetailedOrder, ...]


@dataclass(frozen=True, slots=True)
class QueryResultFeeTier:
    tag: ClassVar[str] = "fee_tier"
    value: FeeRates | None


@dataclass(frozen=True, slots=True)
class QueryResultDebits:
    tag: ClassVar[str] = "debits"
    value: AccountDebits


@dataclass(frozen=True, slots=True)
class QueryResultTransferStates:
    tag: ClassVar[str] = "transfer_states"
    value: tuple[TransferState, ...]


QueryResult: TypeAlias = (
    QueryResultDepth
    | QueryResultSummary
    | QueryResultOpenOrders
    | QueryResultOrderStatus
    | QueryResultMarkets
    | QueryResultBookOrders
    | QueryResultSettings
    | QueryResultShardControls
    | QueryResultAccountControls
    | QueryResultFeedIndexes
    | QueryResultOwnerKeys
    | QueryResultRegistrations
    | QueryResultCatalog
    | QueryResultGrants
    | QueryResultFunds
    | QueryResultDetailedOrders
    | QueryResultFeeTier
    | QueryResultDebits
    | QueryResultTransferStates
)


@dataclass(frozen=True, slots=True)
class Depth:
    feed_index: U64
    bids: tuple[DepthLevel, ...]
    asks: tuple[DepthLevel, ...]


@dataclass(frozen=True, slots=True)
class DepthLevel:
    price: Price
    lot_count: U128


@dataclass(frozen=True, slots=True)
class AccountSummary:
    balances: tuple[Balance, ...]
    feed_index: U64
    highest_number: OrderNumber | None
    open_order_count: U64


@dataclass(frozen=True, slots=True)
class Balance:
    asset: AssetId
    available: Amount
    reserved: Amount


@dataclass(frozen=True, slots=True)
class OpenOrder:
    number: OrderNumber
    pair: PairId
    side: Side
    price: Price
    open_quantity: Quantity
    sequence: U64


@dataclass(frozen=True, slots=True)
class DetailedOrder:
    order: OpenOrder
    stop_order: StopOrder | None


@dataclass(frozen=True, slots=True)
class OrderStatusUnused:
    tag: ClassVar[str] = "unused"


@dataclass(frozen=True, slots=True)
class OrderStatusOpen:
    tag: ClassVar[str] = "open"
    value: OpenOrder


@dataclass(frozen=True, slots=True)
class OrderStatusClosed:
    tag: ClassVar[str] = "closed"


@dataclass(frozen=True, slots=True)
class OrderStatusBelowFloor:
    tag: ClassVar[str] = "below_floor"


OrderStatus: TypeAlias = (
    OrderStatusUnused | OrderStatusOpen | OrderStatusClosed | OrderStatusBelowFloor
)


@dataclass(frozen=True, slots=True)
class ShardMarkets:
    assets: tuple[ListedAsset, ...]
    listings: tuple[Listing, ...]


@dataclass(frozen=True, slots=True)
class ShardCatalog:
    markets: ShardMarkets
    reserved_names: tuple[ReservedName, ...]
    protections: tuple[PairProtection, ...]
    feed_index: U64


@dataclass(frozen=True, slots=True)
class PairProtection:
    protection: Protection
    band: PriceBand | None


@dataclass(frozen=True, slots=True)
class ReservedName:
    name: str
    shard: ShardId


@dataclass(frozen=True, slots=True)
class ListedAsset:
    asset: AssetId
    name: str
    accrued_fees: Amount


@dataclass(frozen=True, slots=True)
class Listing:
    market: Market
    rules: MarketRules


@dataclass(frozen=True, slots=True)
class BookOrders:
    feed_index: U64
    orders: tuple[BookOrder, ...]


@dataclass(frozen=True, slots=True)
class BookOrder:
    order_sequence: U64
    price: Price
    quantity: Quantity


@dataclass(frozen=True, slots=True)
class AccountSettings:
    owner_key: PublicKey
    api_keys: tuple[ApiKey, ...]
    dead_man_deadline: Timestamp | None


@dataclass(frozen=True, slots=True)
class ShardControls:
    venue_status: MarketStatus
    authorities: Authorities
    pairs: tuple[PairControls, ...]


@dataclass(frozen=True, slots=True)
class Authorities:
    custodians: Authority
    administrators: Authority


@dataclass(frozen=True, slots=True)
class PairControls:
    pair: PairId
    status: MarketStatus
    is_delisted: bool


@dataclass(frozen=True, slots=True)
class AccountControls:
    owner_key: PublicKey | None
    is_frozen: bool
    bot_deadlines: tuple[BotDeadline, ...]


@dataclass(frozen=True, slots=True)
class BotDeadline:
    bot: U8
    deadline: Timestamp


@dataclass(frozen=True, slots=True)
class AccountGrants:
    granted_keys: tuple[PublicKey, ...]
    entered_shards: tuple[ShardId, ...]


@dataclass(frozen=True, slots=True)
class TransferId:
    source: ShardId
    transfer_index: U64


@dataclass(frozen=True, slots=True)
class ShardFunds:
    balances: tuple[Balance, ...]
    transfers: RecentTransfers
    credited_flags: tuple[bool, ...]


@dataclass(frozen=True, slots=True)
class RecentTransfers:
    debits: tuple[RecentDebit, ...]
    credits: tuple[RecentCredit, ...]


@dataclass(frozen=True, slots=True)
class RecentDebit:
    number: OrderNumber
    sequence: U64
    destination: ShardId
    transfer_index: U64
    asset: AssetId
    amount: Amount


@dataclass(frozen=True, slots=True)
class AccountDebits:
    transfers: tuple[RecentDebit, ...]
    withdrawals: tuple[Digest, ...]


@dataclass(frozen=True, slots=True)
class DebitId:
    transfer: TransferId
    sequence: U64


class TransferState(StrEnum):
    PENDING = "pending"
    CREDITED = "credited"
    RETURNED = "returned"


@dataclass(frozen=True, slots=True)
class RecentCredit:
    source: ShardId
    debit_sequence: U64
    asset: AssetId
    amount: Amount
