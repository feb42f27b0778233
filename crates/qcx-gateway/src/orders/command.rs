//! What clients ask for, in names and decimals.

use super::label::MassCancelOutcome;
use crate::clients::Protocol;
use crate::error::{ApiResult, ErrorCode};
use crate::values::{OrderId, Time};
use qcx_client::Pair;
use qcx_protocol::event::{
    self, Action, Authorizer, MAX_TEXT_BYTES, Order, SelfTradePrevention, Side,
};
use qcx_protocol::hash::HashDomain;
use qcx_protocol::stop::ReplaceTarget;
use qcx_protocol::{Amount, Price, Quantity, ShardId, WideAmount};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;

const MAX_CLIENT_ORDER_ID_LENGTH: usize = 64;
const FINGERPRINT_DOMAIN: HashDomain = HashDomain::new("qcx/1/gateway-command");

#[derive(Clone)]
pub struct Request {
    /// Makes the request idempotent. Its scope is the account and the shard.
    pub client_order_id: Option<Arc<str>>,
    pub command: Command,
    /// The pair of the command's target, which selects the shard of a `client:` reference.
    pub target_pair: Option<String>,
    /// The attempt expires at this time of the gateway's clock, if that precedes its timeout.
    pub deadline: Option<jiff::Timestamp>,
    /// Whether an order first gets what it lacks from other shards. No fingerprint covers it.
    pub is_auto_funded: bool,
    /// Whether its FIX message has PossDupFlag or PossResend. No fingerprint covers it.
    pub is_retransmission: bool,
}

impl Request {
    pub fn new(client_order_id: Option<Arc<str>>, command: Command) -> Self {
        let (target_pair, deadline, is_auto_funded, is_retransmission) = Default::default();
        Self { client_order_id, command, target_pair, deadline, is_auto_funded, is_retransmission }
    }

    /// Refuses a name that is too long to exist, because a queued request would hold its bytes.
    pub fn check_name_lengths(&self) -> ApiResult<()> {
        let target = self.command.get_target_client_order_id();
        for (field, code, name) in [
            ("pair", ErrorCode::UnknownPair, self.get_pair()),
            ("the target's client_order_id", ErrorCode::InvalidRequest, target.as_deref()),
        ] {
            if name.is_some_and(|name| name.len() > MAX_TEXT_BYTES) {
                return Err(code.with_message(format!("{field} exceeds {MAX_TEXT_BYTES} bytes")));
            }
        }
        Ok(())
    }

    /// Returns the name of the request's pair, if the request states it.
    pub fn get_pair(&self) -> Option<&str> {
        match &self.command {
            Command::Place(OrderTerms { pair, .. })
            | Command::Amend { terms: OrderTerms { pair, .. }, .. }
            | Command::BuyWithQuote { pair, .. }
            | Command::CancelMatching { pair, .. }
            | Command::MassCancelPart { pair, .. }
            | Command::CancelAll { pair } => Some(pair),
            _ => self.target_pair.as_deref(),
        }
    }
}

/// The venue's history holds hashes of this type's encoding: only append variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Place(OrderTerms),
    /// The new order keeps the target's other terms.
    Replace {
        target: OrderReference,
        price: Amount,
        quantity: Amount,
    },
    /// A replace whose quantity includes what the target and its predecessors have filled.
    Amend {
        target: OrderReference,
        terms: OrderTerms,
    },
    Cancel(OrderReference),
    Reduce {
        target: OrderReference,
        quantity: Amount,
    },
    CancelAll {
        pair: String,
    },
    SetDeadManSwitch {
        shard: ShardId,
        timeout_ms: Option<u32>,
    },
    Withdraw {
        shard: ShardId,
        asset: String,
        amount: Amount,
        address: String,
    },
    /// The debit of a transfer.
    Transfer {
        source: ShardId,
        destination: ShardId,
        asset: String,
        amount: Amount,
    },
    /// A `Cancel` that is refused unless the target has this pair and side.
    CancelMatching {
        target: OrderReference,
        pair: String,
        side: Side,
    },
    /// One pair's part of the mass cancel `parent_id`.
    MassCancelPart {
        parent_id: Arc<str>,
        pair: String,
    },
    /// The end of a mass cancel in releases up to 0.3.0. Only its fingerprint is still used.
    LegacyMassCancelEnd {
        shard: ShardId,
    },
    /// A market buy that spends at most `amount` of the quote asset.
    BuyWithQuote {
        pair: String,
        amount: Amount,
        self_trade: SelfTradePrevention,
    },
    /// A `Replace` that is rejected unless the target has `open_quantity` open.
    ConditionalReplace {
        target: OrderReference,
        price: Amount,
        quantity: Amount,
        open_quantity: Amount,
    },
    /// Uses the ID of a mass cancel of all pairs in `shard`.
    MassCancelStart {
        shard: ShardId,
    },
    /// Ends a mass cancel of all pairs in `shard`.
    MassCancelEnd {
        shard: ShardId,
        /// It is not part of the fingerprint, so the first outcome stays.
        #[serde(skip)]
        outcome: MassCancelOutcome,
    },
    /// A replace that keeps each of the target's prices that is `None`.
    PartialReplace {
        target: OrderReference,
        price: Option<Amount>,
        quantity: Amount,
        stop_price: Option<Amount>,
        take_profit_price: Option<Amount>,
        open_quantity: Option<Amount>,
    },
}

/// Borrows the pair or asset name of `$command`, with the mutability of that reference.
macro_rules! get_name_field {
    ($command:expr) => {
        match $command {
            Command::Place(OrderTerms { pair: name, .. })
            | Command::Amend { terms: OrderTerms { pair: name, .. }, .. }
            | Command::BuyWithQuote { pair: name, .. }
            | Command::CancelAll { pair: name }
            | Command::Withdraw { asset: name, .. }
            | Command::Transfer { asset: name, .. } => Some(name),
            _ => None,
        }
    };
}

impl Command {
    /// Tells a repetition from an accidental reuse of its client order ID.
    pub fn compute_fingerprint(&self) -> u64 {
        match self.get_name() {
            Some(name) if name.bytes().any(|byte| byte.is_ascii_lowercase()) => {
                self.with_name(name.to_ascii_uppercase()).hash_as_written()
            }
            _ => self.hash_as_written(),
        }
    }

    fn hash_as_written(&self) -> u64 {
        let canonical = match self {
            Self::CancelMatching { target, .. } => &Self::Cancel(target.clone()),
            _ => self,
        };
        u64::from_le_bytes(FINGERPRINT_DOMAIN.hash_value(canonical).0.as_chunks().0[0])
    }

    /// Returns the name of the command's pair or asset, whose letter case has no meaning.
    fn get_name(&self) -> Option<&str> {
        get_name_field!(self).map(String::as_str)
    }

    fn with_name(&self, name: String) -> Self {
        let mut command = self.clone();
        if let Some(field) = get_name_field!(&mut command) {
            *field = name;
        }
        command
    }

    /// Whether `fingerprint` is this command's, with its default time in force stated or omitted.
    /// Releases up to 0.3.0 hashed a name as the client wrote it.
    pub fn has_fingerprint(&self, fingerprint: u64) -> bool {
        let mut equivalent = self.clone();
        if let Self::Place(terms) | Self::Amend { terms, .. } = &mut equivalent {
            let default = terms.order_type.get_default_time_in_force();
            terms.time_in_force = match terms.time_in_force {
                None => Some(default),
                stated => stated.filter(|&value| value != default),
            };
        }
        let lower_name = self.get_name().unwrap_or_default().to_ascii_lowercase();
        [self, &equivalent].iter().any(|command| {
            command.compute_fingerprint() == fingerprint
                || command.hash_as_written() == fingerprint
                || command.with_name(lower_name.clone()).hash_as_written() == fingerprint
        })
    }

    /// Whether the command only lowers exposure.
    pub fn is_cancellation(&self) -> bool {
        use Command::*;
        matches!(
            self,
            Cancel(_)
                | CancelMatching { .. }
                | Reduce { .. }
                | CancelAll { .. }
                | MassCancelPart { .. }
                | MassCancelStart { .. }
                | MassCancelEnd { .. }
                | SetDeadManSwitch { .. }
        )
    }

    pub fn get_authorizer(&self) -> Authorizer {
        match self {
            Self::Withdraw { .. } | Self::Transfer { .. } => Authorizer::AccountManagement,
            _ => Authorizer::Account,
        }
    }

    /// Returns the shard if the command states it, also as part of an order ID.
    pub fn get_shard(&self) -> Option<ShardId> {
        match (self, self.get_target()) {
            (
                &(Self::SetDeadManSwitch { shard, .. }
                | Self::MassCancelStart { shard }
                | Self::MassCancelEnd { shard, .. }
                | Self::Withdraw { shard, .. }
                | Self::Transfer { source: shard, .. }),
                _,
            ) => Some(shard),
            (_, Some(OrderReference::OrderId(id))) => Some(id.shard),
            _ => None,
        }
    }

    pub fn get_target(&self) -> Option<&OrderReference> {
        match self {
            Self::Cancel(target)
            | Self::CancelMatching { target, .. }
            | Self::Replace { target, .. }
            | Self::ConditionalReplace { target, .. }
            | Self::Amend { target, .. }
            | Self::PartialReplace { target, .. }
            | Self::Reduce { target, .. } => Some(target),
            _ => None,
        }
    }

    pub fn get_target_client_order_id(&self) -> Option<Arc<str>> {
        match self.get_target()? {
            OrderReference::ClientOrderId(id) => Some(id.clone()),
            OrderReference::OrderId(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderReference {
    OrderId(OrderId),
    ClientOrderId(Arc<str>),
}

impl fmt::Display for OrderReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OrderId(id) => id.fmt(formatter),
            Self::ClientOrderId(id) => write!(formatter, "client:{id}"),
        }
    }
}

impl OrderReference {
    /// Parses an order ID, or `client:` followed by a client order ID.
    pub fn parse(text: &str) -> ApiResult<Self> {
        let client_order_id = text.strip_prefix("client:").map(|id| Self::ClientOrderId(id.into()));
        client_order_id.or(OrderId::parse(text).map(Self::OrderId)).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "{text:?} is neither an order_id such as 0-17 nor client:<client_order_id>"
            ))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderTerms {
    pub pair: String,
    pub side: Side,
    pub order_type: OrderType,
    pub price: Option<Amount>,
    pub quantity: Amount,
    pub time_in_force: Option<TimeInForce>,
    pub expire_time: Option<Time>,
    pub self_trade_prevention: SelfTradePrevention,
    /// Its absence adds no byte, so an order without it keeps the fingerprint of release 0.3.0.
    #[serde(skip_serializing_if = "Option::is_none", skip_deserializing)]
    pub stop: Option<Box<StopTerms>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct StopTerms {
    pub stop_price: Option<Amount>,
    pub take_profit_price: Option<Amount>,
}

impl StopTerms {
    pub fn new(stop_price: Option<Amount>, take_profit_price: Option<Amount>) -> Option<Box<Self>> {
        stop_price.or(take_profit_price).map(|_| Box::new(Self { stop_price, take_profit_price }))
    }

    /// Returns the stop price and the take-profit price in ticks. `defaults` has the absent ones.
    pub fn count_ticks(
        self,
        pair: &Pair,
        defaults: Option<StopPrices>,
    ) -> ApiResult<Option<StopPrices>> {
        let count = |field, price: Option<Amount>| {
            price.map(|price| count_steps(field, price, pair.tick_size).map(Price)).transpose()
        };
        let stop_price = count("stop_price", self.stop_price)?.or(defaults.map(|prices| prices.0));
        let take_profit_price = count("take_profit_price", self.take_profit_price)?
            .or(defaults.and_then(|prices| prices.1));
        if stop_price.is_none() && take_profit_price.is_some() {
            let message = "a take_profit_price requires a stop_price";
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        Ok(stop_price.map(|stop_price| (stop_price, take_profit_price)))
    }
}

/// A stop price, and the take-profit price of a bracket.
pub type StopPrices = (Price, Option<Price>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderType {
    #[default]
    Limit,
    Market,
    StopLimit,
    StopMarket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeInForce {
    Gtc,
    Ioc,
    Fok,
    PostOnly,
    Gtt,
}

/// The gateway client that sent a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Source {
    pub client: Arc<str>,
    pub protocol: Protocol,
}

impl Source {
    pub fn is_fix(&self) -> bool {
        self.protocol == Protocol::Fix
    }
}

impl OrderType {
    fn get_default_time_in_force(self) -> TimeInForce {
        match self {
            Self::Limit | Self::StopLimit | Self::StopMarket => TimeInForce::Gtc,
            Self::Market => TimeInForce::Ioc,
        }
    }
}

impl OrderTerms {
    pub fn get_time_in_force(&self) -> TimeInForce {
        self.time_in_force.unwrap_or(self.order_type.get_default_time_in_force())
    }

    /// Returns the order that is sized by `amount` instead of `quantity`, if the terms permit that.
    pub fn into_quote_buy(self, amount: Amount) -> Option<Command> {
        let is_valid = (self.side, self.order_type) == (Side::Buy, OrderType::Market)
            && (self.price, self.expire_time, &self.stop) == (None, None, &None)
            && self.time_in_force.is_none_or(|value| value == TimeInForce::Ioc);
        let self_trade = self.self_trade_prevention;
        is_valid.then_some(Command::BuyWithQuote { pair: self.pair, amount, self_trade })
    }

    /// Returns the order that amends one of `pair` and `side`.
    pub fn to_remainder(&self, pair: &Pair, side: Side, filled: WideAmount) -> ApiResult<Order> {
        let message = if side != self.side || !pair.name.eq_ignore_ascii_case(&self.pair) {
            "a replace cannot change the order's pair or side".to_owned()
        } else if let Some(filled) = filled.to_amount().filter(|&filled| filled < self.quantity) {
            let quantity = Amount(self.quantity.0 - filled.0);
            return Self { quantity, ..self.clone() }.to_order(pair);
        } else {
            format!("quantity {} is not above the filled quantity {filled}", self.quantity)
        };
        Err(ErrorCode::InvalidRequest.with_message(message))
    }

    pub fn to_action(&self, pair: &Pair) -> ApiResult<Action> {
        self.create_action(pair, self.to_order(pair)?, None)
    }

    /// `order` is the result of `to_order` or of `to_remainder`.
    pub fn create_action(
        &self,
        pair: &Pair,
        order: Order,
        target: Option<ReplaceTarget>,
    ) -> ApiResult<Action> {
        let stop_prices =
            self.stop.as_ref().map_or(Ok(None), |stop| stop.count_ticks(pair, None))?;
        Ok(Action::new_placement(order, stop_prices, target))
    }

    fn to_order(&self, pair: &Pair) -> ApiResult<Order> {
        use OrderType::*;
        let fail = |message| Err(ErrorCode::InvalidRequest.with_message(message));
        match (self.order_type, self.stop.as_ref().map(|stop| stop.stop_price)) {
            (Limit | Market, None) | (StopLimit | StopMarket, Some(Some(_))) => {}
            (StopLimit | StopMarket, _) => return fail("a stop order requires a stop_price"),
            (Limit | Market, _) => {
                return fail(
                    "stop_price and take_profit_price require type stop_limit or stop_market",
                );
            }
        }
        let price = match (self.order_type, self.price) {
            (Limit | StopLimit, Some(price)) => Some(count_ticks(pair, price)?),
            (Market | StopMarket, None) => None,
            (Limit | StopLimit, None) => return fail("a limit order requires a price"),
            (Market | StopMarket, Some(_)) => return fail("a market order must not have a price"),
        };
        let time_in_force = match (self.get_time_in_force(), self.expire_time) {
            (TimeInForce::Gtt, Some(time)) => event::TimeInForce::GoodTillTime(time.0),
            (TimeInForce::Gtt, None) => return fail("time_in_force gtt requires an expire_time"),
            (_, Some(_)) => return fail("an expire_time requires time_in_force gtt"),
            (TimeInForce::Gtc, None) => event::TimeInForce::Gtc,
            (TimeInForce::Ioc, None) => event::TimeInForce::Ioc,
            (TimeInForce::Fok, None) => event::TimeInForce::Fok,
            (TimeInForce::PostOnly, None) => event::TimeInForce::PostOnly,
        };
        Ok(Order {
            pair: pair.pair,
            side: self.side,
            price,
            quantity: count_lots(pair, self.quantity)?,
            time_in_force,
            self_trade: self.self_trade_prevention,
        })
    }
}

pub fn count_steps(field: &str, value: Amount, step: Amount) -> ApiResult<u64> {
    (value.count_steps(step))
        .map_err(|cause| ErrorCode::InvalidRequest.with_message(format!("{field}: {cause}")))
}

pub fn count_ticks(pair: &Pair, price: Amount) -> ApiResult<Price> {
    count_steps("price", price, pair.tick_size).map(Price)
}

pub fn count_lots(pair: &Pair, quantity: Amount) -> ApiResult<Quantity> {
    count_steps("quantity", quantity, pair.lot_size).map(Quantity)
}

pub fn check_client_order_id(id: &str) -> ApiResult<()> {
    let is_valid = (1..=MAX_CLIENT_ORDER_ID_LENGTH).contains(&id.len())
        && id.bytes().all(|byte| byte.is_ascii_graphic());
    is_valid.then_some(()).ok_or_else(|| {
        ErrorCode::InvalidRequest.with_message(format!(
            "client_order_id must have 1 to {MAX_CLIENT_ORDER_ID_LENGTH} printable ASCII \
             characters and no spaces"
        ))
    })
}
