//! Decodes application messages. An error here becomes a Reject that names the tag.

use super::dictionary::ROUTING_TAGS;
use super::message::{Message, parse_time};
use super::rejection::{Reason, Rejection, require_value};
use super::tags::*;
use super::validation::{reject_code, reject_tag};
use crate::orders::{Command, OrderReference, OrderTerms, OrderType, StopTerms, TimeInForce};
use crate::values::{OrderId, Time};
use qcx_protocol::event::{SelfTradePrevention, Side};
use qcx_protocol::{AccountId, Amount};
use std::sync::Arc;

type DecodeResult<T> = Result<T, Rejection>;

/// The OrderID of an order that has no certified state.
pub const NO_ORDER_ID: &str = "NONE";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestType {
    NewOrder,
    Cancel,
    Replace,
    Status,
    MassCancel,
}

impl RequestType {
    pub fn get_message_type(self) -> &'static str {
        match self {
            Self::NewOrder => NEW_ORDER_SINGLE,
            Self::Cancel => ORDER_CANCEL_REQUEST,
            Self::Replace => ORDER_CANCEL_REPLACE_REQUEST,
            Self::Status => ORDER_STATUS_REQUEST,
            Self::MassCancel => ORDER_MASS_CANCEL_REQUEST,
        }
    }
}

/// The fields of a request that its answer repeats or depends on.
#[derive(Clone)]
pub struct Echo {
    pub request_type: RequestType,
    /// The MsgSeqNum. It is removed once the connection has ended, because a reset reuses it.
    pub sequence: Option<u64>,
    /// Whether PossDupFlag or PossResend says that the request may have an earlier attempt.
    pub is_retransmission: bool,
    pub is_auto_funded: bool,
    /// Counts the client's connections. It is set when the request executes.
    pub connection_number: u64,
    pub client_order_id: Arc<str>,
    pub target_client_order_id: Option<Arc<str>>,
    /// The OrderID that the client gave for the target.
    pub order_id: Option<OrderId>,
    pub status_request_id: Option<String>,
    /// `None` for a mass cancel of all pairs.
    pub symbol: Option<String>,
    /// `None` for a mass cancel.
    pub side: Option<Side>,
    /// Set once the request has been submitted as one command.
    pub command: Option<Arc<Command>>,
}

pub enum Instruction {
    Submit(Command),
    CancelAllPairs,
    ReportStatus,
}

struct Fields<'a>(&'a Message);

impl Fields<'_> {
    fn find_value<T>(
        &self,
        tag: Tag,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> DecodeResult<Option<T>> {
        let Some(bytes) = self.0.find_bytes(tag) else { return Ok(None) };
        let value = str::from_utf8(bytes).ok().and_then(parse);
        let cause = "is out of range or malformed";
        Ok(Some(value.ok_or_else(|| Reason::IncorrectValue.with_tag(tag, cause))?))
    }

    fn get_text<T: for<'a> From<&'a str>>(&self, tag: Tag) -> DecodeResult<T> {
        require_value(tag, self.find_value(tag, |text| Some(text.into()))?)
    }

    fn find_amount(&self, tag: Tag) -> DecodeResult<Option<Amount>> {
        self.find_value(tag, |text| text.parse().ok())
    }

    fn find_choice<T: Copy>(&self, tag: Tag, choices: &[(&str, T)]) -> DecodeResult<Option<T>> {
        self.find_value(tag, |text| Some(choices.iter().find(|(code, _)| *code == text)?.1))
            .map_err(|_| reject_code(tag, &Vec::from_iter(choices.iter().map(|choice| choice.0))))
    }

    fn get_side(&self) -> DecodeResult<Side> {
        require_value(SIDE, self.find_choice(SIDE, &[("1", Side::Buy), ("2", Side::Sell)])?)
    }

    fn refuse_tags(&self, tags: &[Tag]) -> DecodeResult<()> {
        let found = tags.iter().find(|&&tag| self.0.find_bytes(tag).is_some());
        found.map_or(Ok(()), |&tag| Err(reject_tag(tag)))
    }

    /// A request executes at once, and for the session's own account.
    fn check_context(&self, account: AccountId, now: jiff::Timestamp) -> DecodeResult<()> {
        if self.0.find_bytes(ACCOUNT).is_some_and(|value| value != account.to_string().as_bytes()) {
            let cause = format!("must be {account}, the account of this session");
            return Err(Reason::IncorrectValue.with_tag(ACCOUNT, cause));
        }
        // The client's clock may be slightly ahead, and its own time means "at once" too.
        if let Some(time) = self.0.find_time(EFFECTIVE_TIME)
            && time > now
            && Some(time) > self.0.find_time(SENDING_TIME)
        {
            let cause = "is in the future; delayed activation is not supported";
            return Err(Reason::IncorrectValue.with_tag(EFFECTIVE_TIME, cause));
        }
        self.refuse_tags(ROUTING_TAGS.as_flattened())
    }

    fn find_order_id(&self) -> DecodeResult<Option<OrderId>> {
        match self.0.find_text(ORDER_ID) {
            Some(NO_ORDER_ID) => Ok(None),
            _ => self.find_value(ORDER_ID, OrderId::parse),
        }
    }

    fn decode_new_order(&self) -> DecodeResult<Command> {
        if self.0.find_bytes(CASH_ORDER_QTY).is_none() {
            return self.decode_terms(ORDER_QTY).map(Command::Place);
        }
        let terms @ OrderTerms { quantity: amount, .. } = self.decode_terms(CASH_ORDER_QTY)?;
        let command =
            terms.into_quote_buy(amount).filter(|_| self.0.find_bytes(ORDER_QTY).is_none());
        let cause = "requires an immediate-or-cancel market buy without OrderQty(38)";
        command.ok_or_else(|| Reason::IncorrectValue.with_tag(CASH_ORDER_QTY, cause))
    }

    fn decode_terms(&self, quantity_tag: Tag) -> DecodeResult<OrderTerms> {
        use {OrderType::*, SelfTradePrevention::*, TimeInForce::*};
        let order_types = [("1", Market), ("2", Limit), ("3", StopMarket), ("4", StopLimit)];
        let durations = [("1", Gtc), ("3", Ioc), ("4", Fok), ("6", Gtt)];
        let self_trade_modes = [("O", CancelMaker), ("N", CancelTaker), ("B", CancelBoth)];
        let duration = self.find_choice(TIME_IN_FORCE, &durations)?;
        let post_only = self.find_choice(EXEC_INST, &[("6", PostOnly)])?;
        if post_only.is_some() && duration.is_some_and(|duration| duration != Gtc) {
            return Err(
                Reason::IncorrectValue.with_tag(TIME_IN_FORCE, "must be 1 with ExecInst(18) 6")
            );
        }
        let parse_expiry = |text: &str| Time::from_utc(parse_time(text.as_bytes())?);
        let self_trade_mode = self.find_choice(SELF_TRADE_PREVENTION, &self_trade_modes)?;
        Ok(OrderTerms {
            pair: self.get_text(SYMBOL)?,
            side: self.get_side()?,
            order_type: require_value(ORD_TYPE, self.find_choice(ORD_TYPE, &order_types)?)?,
            price: self.find_amount(PRICE)?,
            quantity: require_value(quantity_tag, self.find_amount(quantity_tag)?)?,
            time_in_force: post_only.or(duration),
            expire_time: self.find_value(EXPIRE_TIME, parse_expiry)?,
            self_trade_prevention: self_trade_mode.unwrap_or_default(),
            stop: StopTerms::new(self.find_amount(STOP_PX)?, self.find_amount(TAKE_PROFIT_PX)?),
        })
    }
}

/// `message` has passed `validate_message`.
pub fn decode_request(
    message: &Message,
    account: AccountId,
    now: jiff::Timestamp,
) -> DecodeResult<(Echo, Instruction)> {
    let fields = Fields(message);
    let request = decode_fields(&fields)?;
    fields.check_context(account, now)?;
    Ok(request)
}

fn decode_fields(fields: &Fields) -> DecodeResult<(Echo, Instruction)> {
    use RequestType::*;
    let request_type = match fields.0.get_type() {
        NEW_ORDER_SINGLE => NewOrder,
        ORDER_CANCEL_REQUEST => Cancel,
        ORDER_CANCEL_REPLACE_REQUEST => Replace,
        ORDER_STATUS_REQUEST => Status,
        ORDER_MASS_CANCEL_REQUEST => MassCancel,
        _ => return Err(Reason::InvalidMessageType.with_tag(MSG_TYPE, "is not a request")),
    };
    let (side, has_symbol) = if request_type == MassCancel {
        let has_symbol = fields.find_choice(MASS_CANCEL_REQUEST_TYPE, &[("1", true), ("7", false)]);
        (None, require_value(MASS_CANCEL_REQUEST_TYPE, has_symbol?)?)
    } else {
        (Some(fields.get_side()?), true)
    };
    let has_target = matches!(request_type, Cancel | Replace);
    let echo = Echo {
        request_type,
        sequence: fields.0.find_number(MSG_SEQ_NUM),
        is_retransmission: fields.0.has_flag(POSS_DUP_FLAG) || fields.0.has_flag(POSS_RESEND),
        is_auto_funded: fields.0.has_flag(AUTO_FUND),
        connection_number: 0,
        client_order_id: fields.get_text(CL_ORD_ID)?,
        target_client_order_id: has_target.then(|| fields.get_text(ORIG_CL_ORD_ID)).transpose()?,
        order_id: fields.find_order_id()?,
        status_request_id: fields.find_value(ORD_STATUS_REQ_ID, |text| Some(text.to_owned()))?,
        symbol: has_symbol.then(|| fields.get_text(SYMBOL)).transpose()?,
        side,
        command: None,
    };
    let command = match (request_type, &echo.symbol) {
        (NewOrder, _) => fields.decode_new_order()?,
        (Cancel, Some(pair)) if let Some(side) = side => {
            Command::CancelMatching { target: echo.to_reference(), pair: pair.clone(), side }
        }
        (Cancel, _) => Command::Cancel(echo.to_reference()),
        (Replace, _) => {
            Command::Amend { target: echo.to_reference(), terms: fields.decode_terms(ORDER_QTY)? }
        }
        (MassCancel, Some(pair)) => Command::CancelAll { pair: pair.clone() },
        (MassCancel, None) => {
            fields.refuse_tags(&[SYMBOL, SECURITY_TYPE])?;
            return Ok((echo, Instruction::CancelAllPairs));
        }
        (Status, _) => return Ok((echo, Instruction::ReportStatus)),
    };
    Ok((echo, Instruction::Submit(command)))
}

impl Echo {
    /// Returns the ClOrdID of the order that the request concerns.
    pub fn get_target_id(&self) -> &Arc<str> {
        self.target_client_order_id.as_ref().unwrap_or(&self.client_order_id)
    }

    pub fn to_reference(&self) -> OrderReference {
        OrderReference::ClientOrderId(self.get_target_id().clone())
    }
}
