//! Decodes application messages. An error here becomes a Reject that names the tag.

use super::tags::*;
use crate::orders::{Command, OrderReference, OrderTerms, OrderType, TimeInForce};
use crate::values::Time;
use fixer::errors::*;
use fixer::message::Message;
use qcx_protocol::Amount;
use qcx_protocol::event::{SelfTradePrevention, Side};
use std::sync::Arc;

type DecodeResult<T> = Result<T, Box<MessageRejectErrorEnum>>;

/// Ignoring one of these would execute the order under other terms than the client's.
const UNSUPPORTED_TAGS: [Tag; 3] = [STOP_PX, MIN_QTY, MAX_FLOOR];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestType {
    NewOrder,
    Cancel,
    Replace,
    Status,
    MassCancel,
}

/// The fields of a request that its answer repeats.
pub struct Echo {
    pub request_type: RequestType,
    pub client_order_id: Arc<str>,
    pub target_client_order_id: Option<Arc<str>>,
    pub status_request_id: Option<String>,
    /// `None` for a mass cancel of all pairs.
    pub symbol: Option<String>,
    /// `None` for a mass cancel.
    pub side: Option<Side>,
}

pub enum Instruction {
    Submit(Command),
    CancelAllPairs,
    ReportStatus,
}

struct Fields<'a>(&'a Message);

fn require_value<T>(tag: Tag, value: Option<T>) -> DecodeResult<T> {
    Ok(value.ok_or_else(|| required_tag_missing(tag))?)
}

impl Fields<'_> {
    fn find_value<T>(
        &self,
        tag: Tag,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> DecodeResult<Option<T>> {
        // Without a data dictionary, the engine accepts a repeated tag and returns one of its values.
        match self.0.fields.iter().filter(|field| field.tag == tag).count() {
            0 => return Ok(None),
            1 => {}
            _ => return Err(tag_appears_more_than_once(tag).into()),
        }
        let value = str::from_utf8(self.0.body.get_bytes(tag)?).ok().and_then(parse);
        Ok(Some(value.ok_or_else(|| value_is_incorrect(tag))?))
    }

    fn get_text<T: for<'a> From<&'a str>>(&self, tag: Tag) -> DecodeResult<T> {
        require_value(tag, self.find_value(tag, |text| Some(text.into()))?)
    }

    fn find_amount(&self, tag: Tag) -> DecodeResult<Option<Amount>> {
        self.find_value(tag, |text| text.parse().ok())
    }

    fn find_choice<T: Copy>(&self, tag: Tag, choices: &[(&str, T)]) -> DecodeResult<Option<T>> {
        self.find_value(tag, |text| Some(choices.iter().find(|(code, _)| *code == text)?.1))
    }

    fn get_side(&self) -> DecodeResult<Side> {
        require_value(SIDE, self.find_choice(SIDE, &[("1", Side::Buy), ("2", Side::Sell)])?)
    }

    fn refuse_tags(&self, tags: &[Tag]) -> DecodeResult<()> {
        let found = tags.iter().find(|&&tag| self.0.body.has(tag));
        found.map_or(Ok(()), |&tag| Err(tag_not_defined_for_this_message_type(tag).into()))
    }

    fn decode_terms(&self) -> DecodeResult<OrderTerms> {
        use {SelfTradePrevention::*, TimeInForce::*};
        self.refuse_tags(&UNSUPPORTED_TAGS)?;
        let order_types = [("1", OrderType::Market), ("2", OrderType::Limit)];
        let durations = [("1", Gtc), ("3", Ioc), ("4", Fok), ("6", Gtt)];
        let self_trade_modes = [("O", CancelMaker), ("N", CancelTaker), ("B", CancelBoth)];
        let duration = self.find_choice(TIME_IN_FORCE, &durations)?;
        let post_only = self.find_choice(EXEC_INST, &[("6", PostOnly)])?;
        if post_only.is_some() && duration.is_some_and(|duration| duration != Gtc) {
            return Err(value_is_incorrect(TIME_IN_FORCE).into());
        }
        let parse_expiry = |_: &str| Time::from_utc(self.0.body.get_time(EXPIRE_TIME).ok()?);
        let self_trade_mode = self.find_choice(SELF_TRADE_PREVENTION, &self_trade_modes)?;
        Ok(OrderTerms {
            pair: self.get_text(SYMBOL)?,
            side: self.get_side()?,
            order_type: require_value(ORD_TYPE, self.find_choice(ORD_TYPE, &order_types)?)?,
            price: self.find_amount(PRICE)?,
            quantity: require_value(ORDER_QTY, self.find_amount(ORDER_QTY)?)?,
            time_in_force: post_only.or(duration),
            expire_time: self.find_value(EXPIRE_TIME, parse_expiry)?,
            self_trade_prevention: self_trade_mode.unwrap_or_default(),
        })
    }
}

pub fn decode_request(message: &Message) -> DecodeResult<(Echo, Instruction)> {
    use RequestType::*;
    let request_type = match message.header.get_bytes(MSG_TYPE)? {
        b"D" => NewOrder,
        b"F" => Cancel,
        b"G" => Replace,
        b"H" => Status,
        b"q" => MassCancel,
        _ => return Err(unsupported_message_type().into()),
    };
    let fields = Fields(message);
    let (side, has_symbol) = if request_type == MassCancel {
        fields.refuse_tags(&[SIDE])?;
        let has_symbol = fields.find_choice(MASS_CANCEL_REQUEST_TYPE, &[("1", true), ("7", false)]);
        (None, require_value(MASS_CANCEL_REQUEST_TYPE, has_symbol?)?)
    } else {
        (Some(fields.get_side()?), true)
    };
    let has_target = matches!(request_type, Cancel | Replace);
    let echo = Echo {
        request_type,
        client_order_id: fields.get_text(CL_ORD_ID)?,
        target_client_order_id: has_target.then(|| fields.get_text(ORIG_CL_ORD_ID)).transpose()?,
        status_request_id: fields.find_value(ORD_STATUS_REQ_ID, |text| Some(text.to_owned()))?,
        symbol: has_symbol.then(|| fields.get_text(SYMBOL)).transpose()?,
        side,
    };
    let command = match (request_type, &echo.symbol) {
        (NewOrder, _) => Command::Place(fields.decode_terms()?),
        (Cancel, _) => Command::Cancel(echo.to_reference()),
        (Replace, _) => {
            Command::Amend { target: echo.to_reference(), terms: fields.decode_terms()? }
        }
        (MassCancel, Some(pair)) => Command::CancelAll { pair: pair.clone() },
        (MassCancel, None) => return Ok((echo, Instruction::CancelAllPairs)),
        (Status, _) => return Ok((echo, Instruction::ReportStatus)),
    };
    Ok((echo, Instruction::Submit(command)))
}

impl Echo {
    /// The order that the request concerns.
    pub fn to_reference(&self) -> OrderReference {
        let id = self.target_client_order_id.as_ref().unwrap_or(&self.client_order_id);
        OrderReference::ClientOrderId(id.clone())
    }
}
