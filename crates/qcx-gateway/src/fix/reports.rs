//! Builds the application messages that the gateway sends.

use super::builder::{Builder, format_time};
use super::order_fields::*;
use super::requests::{Echo, NO_ORDER_ID, RequestType};
use super::tags::*;
use crate::error::{ApiError, ApiResult, ErrorCode};
use crate::orders::*;
use crate::values::format_variant;
use qcx_protocol::Amount;
use qcx_protocol::outcome::RejectReason;

// Values of ExecType that are not values of OrdStatus.
const REPLACED: char = '5';
const RESTATED: char = 'D';
const TRADE: char = 'F';
pub const ORDER_STATUS: char = 'I';

const UNKNOWN_SYMBOL: u8 = 1;
const UNSUPPORTED_CHARACTERISTIC: u8 = 11;
const OTHER_REASON: u8 = 99;
const ABSOLUTE_COMMISSION: u8 = 3;
const PARTIAL_DECLINE: u8 = 5;
const MARKET_OPTION: u8 = 8;
const OTHER_BUSINESS_REASON: u8 = 0;
pub const APPLICATION_NOT_AVAILABLE: u8 = 4;

/// Returns OrdRejReason and CxlRejReason.
fn encode_reasons(error: &ApiError, has_order: bool) -> (u8, u8) {
    use RejectReason::*;
    match (error.code, error.reason) {
        (ErrorCode::UnknownPair, _) | (_, Some(PairDelisted)) => (UNKNOWN_SYMBOL, OTHER_REASON),
        (_, Some(AccountFrozen)) => (0, 2),
        (_, Some(MarketHalted | CancelOnly)) => (2, 2),
        (_, Some(LimitOnlyMode | PostOnlyMode)) => (UNSUPPORTED_CHARACTERISTIC, 2),
        (_, Some(InsufficientEscrow | TooManyOpenOrders)) => (3, OTHER_REASON),
        (_, Some(UnknownTarget)) if has_order => (5, 0),
        (ErrorCode::UnknownOrder, _) | (_, Some(UnknownTarget)) => (5, 1),
        (ErrorCode::Expired, _) if !error.duplicate => (6, 0),
        (ErrorCode::ClientOrderIdConflict | ErrorCode::Expired, _) => (6, 6),
        _ => (OTHER_REASON, OTHER_REASON),
    }
}

fn create_cancel_reject(is_replace: bool, error: &ApiError, order: Option<&OrderState>) -> Builder {
    Builder::new(ORDER_CANCEL_REJECT)
        .add_field(ORDER_ID, NO_ORDER_ID)
        .add_optional(ORDER_ID, order.map(|order| order.order_id))
        .add_field(ORD_STATUS, order.map_or(REJECTED, encode_status))
        .add_field(CXL_REJ_RESPONSE_TO, if is_replace { '2' } else { '1' })
        .add_field(CXL_REJ_REASON, encode_reasons(error, order.is_some()).1)
}

/// `result` has the number of cancelled orders.
fn create_mass_cancel_report(has_symbol: bool, result: Result<u64, &ApiError>) -> Builder {
    let request_type = if has_symbol { '1' } else { '7' };
    let builder = Builder::new(ORDER_MASS_CANCEL_REPORT)
        .add_field(ORDER_ID, NO_ORDER_ID)
        .add_field(MASS_CANCEL_REQUEST_TYPE, request_type);
    match result {
        Ok(cancelled_count) => builder
            .add_field(MASS_CANCEL_RESPONSE, request_type)
            .add_field(TOTAL_AFFECTED_ORDERS, cancelled_count),
        Err(error) => {
            // The standard dictionary types this field as one character, so that a validating
            // engine rejects a report with 99, which means "other".
            let is_unknown_pair = encode_reasons(error, false).0 == UNKNOWN_SYMBOL;
            builder
                .add_field(MASS_CANCEL_RESPONSE, '0')
                .add_field(MASS_CANCEL_REJECT_REASON, if is_unknown_pair { '1' } else { '0' })
        }
    }
}

/// Returns the messages about the requests and orders of `source`, or else a drop copy.
pub fn translate_update(update: &FeedUpdate, source: Option<&Source>) -> Vec<Builder> {
    let time = format_time(update.time.to_utc());
    let suffix = update.recovery_epoch.map(|epoch| format!("-R{epoch}")).unwrap_or_default();
    let messages = update.reports.iter().enumerate().filter_map(|(index, report)| {
        let builder = match source {
            Some(source) => translate_report(report, source),
            None => {
                let order = report.order.clone().map(omit_prior_fills);
                describe_order_change(report, order.as_ref()?)
            }
        };
        let builder = builder?.add_field(TRANSACT_TIME, &time);
        if builder.message_type != EXECUTION_REPORT {
            return Some(builder);
        }
        let builder = builder.add_field(SECONDARY_EXEC_ID, update.receipt_id);
        let (shard, feed_index) = (update.receipt_id.shard, update.receipt_id.feed_index);
        Some(builder.add_field(EXEC_ID, format_args!("{shard}-{feed_index}-{index}{suffix}")))
    });
    messages.collect()
}

fn translate_report(report: &Report, source: &Source) -> Option<Builder> {
    let order = report.order.as_ref();
    let request = report.request.as_ref().filter(|request| request.source.as_ref() == Some(source));
    if request.is_none() && order?.source.as_ref() != Some(source) {
        return None;
    }
    let target = request.and_then(|request| request.target_client_order_id.as_ref());
    let error = report.reject_reason.map(ApiError::from);
    let builder = match report.kind {
        ReportKind::Accepted => describe_order(target.map_or(NEW, |_| REPLACED), order?),
        ReportKind::Cancelled if target.is_some() => describe_order(CANCELED, order?)
            .add_optional(TEXT, order?.removal_cause.map(format_variant)),
        ReportKind::Rejected if request.is_some() => describe_order_change(report, order?)?,
        ReportKind::CancelRejected => create_cancel_reject(false, error.as_ref()?, order),
        ReportKind::ReplaceRejected => create_cancel_reject(true, error.as_ref()?, order),
        ReportKind::CancelledAll | ReportKind::CancelAllRejected => {
            let result = error.as_ref().map_or(Ok(report.cancelled_count.unwrap_or(0)), Err);
            create_mass_cancel_report(true, result).add_field(ORDER_ID, request?.event_id)
        }
        ReportKind::Replaced if request.is_some() => return None,
        // A request can also close the orders of the account's other clients.
        _ if order?.source.as_ref() != Some(source) => return None,
        _ => return describe_order_change(report, order?),
    };
    let builder = builder.add_optional(CL_ORD_ID, request?.client_order_id.as_ref());
    Some(builder.add_optional(ORIG_CL_ORD_ID, target).add_optional(TEXT, report.reject_reason))
}

/// A drop copy does not link an order to the one that it replaced, so each has only its own fills.
pub fn omit_prior_fills(order: OrderState) -> OrderState {
    let (prior_filled_quantity, prior_filled_value) = Default::default();
    OrderState { prior_filled_quantity, prior_filled_value, ..order }
}

/// Describes what `report` does to its `order`, without reference to a request.
fn describe_order_change(report: &Report, order: &OrderState) -> Option<Builder> {
    use ReportKind::*;
    Some(match report.kind {
        Accepted => describe_order(NEW, order),
        Rejected => describe_order(REJECTED, order)
            .add_field(ORD_REJ_REASON, encode_reasons(&report.reject_reason?.into(), true).0)
            .add_optional(TEXT, report.reject_reason),
        Fill => describe_fill(order, &report.fill?),
        Cancelled | Replaced => describe_order(CANCELED, order)
            .add_optional(TEXT, order.removal_cause.map(format_variant)),
        Expired => describe_order(EXPIRED, order),
        Reduced => {
            describe_order(RESTATED, order).add_field(EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE)
        }
        Triggered => describe_order(RESTATED, order)
            .add_field(TEXT, "triggered")
            .add_field(EXEC_RESTATEMENT_REASON, MARKET_OPTION),
        CancelRejected | ReplaceRejected | CancelledAll | CancelAllRejected | Other => return None,
    })
}

fn describe_fill(order: &OrderState, fill: &Fill) -> Builder {
    let sign = if fill.rebate > Amount::ZERO { "-" } else { "" };
    describe_order(TRADE, order)
        // FIX 4.4 has no TrdMatchID in this message, and a validating client would reject it.
        .add_field(COMPLIANCE_ID, fill.trade_id)
        .add_field(LAST_PX, fill.price)
        .add_field(LAST_QTY, fill.quantity)
        .add_field(COMMISSION, format_args!("{sign}{}", fill.fee.max(fill.rebate)))
        .add_field(COMM_TYPE, ABSOLUTE_COMMISSION)
        .add_field(LAST_LIQUIDITY_IND, if fill.liquidity == Liquidity::Maker { 1 } else { 2 })
}

/// Answers a status request, a repeated request, or a request without a certified outcome.
/// `placing_command` has the terms of `order` while that has no certified state.
pub fn create_reply(
    echo: &Echo,
    result: &ApiResult<u64>,
    order: &ApiResult<OrderState>,
    placing_command: Option<&Command>,
) -> Builder {
    use {ErrorCode::*, RequestType::*};
    // OrdStatus Rejected would deny an order that may still execute.
    let in_flight_status =
        order.as_ref().is_err_and(|error| error.code == Unknown).then_some(PENDING_NEW);
    let order = order.as_ref().ok();
    let describe = |exec_type, default_status| {
        // The specification reserves ExecID 0 for status reports.
        let exec_id = if exec_type == ORDER_STATUS { 0 } else { rand::random::<u64>() };
        let builder = match order {
            Some(order) => {
                describe_order(exec_type, order).add_field(SECONDARY_EXEC_ID, order.receipt_id)
            }
            None => {
                let status = in_flight_status.unwrap_or(default_status);
                describe_uncertified_order(exec_type, status, echo, placing_command)
            }
        };
        builder
            .add_field(EXEC_ID, exec_id)
            .add_optional(ORD_STATUS_REQ_ID, echo.status_request_id.as_ref())
    };
    let describe_pending = |status| match order {
        Some(_) if status == PENDING_NEW => describe(ORDER_STATUS, status),
        // A closed order keeps its OrdStatus. ExecType I would say that the request has executed.
        Some(order) if !order.is_open() => describe(status, status),
        _ => describe(status, status).add_field(ORD_STATUS, status),
    };
    let builder = match (echo.request_type, result.as_ref().map_err(|error| (error.code, error))) {
        (MassCancel, Ok(&count)) => create_mass_cancel_report(echo.symbol.is_some(), Ok(count)),
        (_, Ok(_)) => describe(ORDER_STATUS, REJECTED),
        (NewOrder, Err((Unknown, _))) => describe_pending(PENDING_NEW),
        (Cancel, Err((Unknown, _))) => describe_pending(PENDING_CANCEL),
        (Replace, Err((Unknown, _))) => describe_pending(PENDING_REPLACE),
        (Status, Err((Unknown, _))) => describe(ORDER_STATUS, PENDING_NEW),
        (_, Err((Unavailable, error)))
        | (MassCancel, Err((Unknown, error)))
        | (Status, Err((Forbidden | Overloaded, error))) => {
            return reject_attempt(echo, APPLICATION_NOT_AVAILABLE, error);
        }
        // OrdStatus Rejected would deny the fills of a pruned or incorrectly described order.
        (Status, Err((Expired | InvalidRequest, error))) | (_, Err((Pruned, error))) => {
            return reject_attempt(echo, OTHER_BUSINESS_REASON, error);
        }
        // The request has executed, and OrdStatus Rejected would deny its order.
        (NewOrder | Replace | Cancel, Err((Expired, error)))
            if error.duplicate && order.is_none() =>
        {
            return reject_attempt(echo, OTHER_BUSINESS_REASON, error);
        }
        (MassCancel, Err((_, error))) => {
            create_mass_cancel_report(echo.symbol.is_some(), Err(error))
        }
        (NewOrder, Err((NotExecuted, _))) => describe(EXPIRED, EXPIRED),
        (request_type @ (NewOrder | Status), Err((code, error))) => {
            let is_status = request_type == Status || code == Rejected;
            describe(if is_status { ORDER_STATUS } else { REJECTED }, REJECTED)
                .add_field(ORD_REJ_REASON, encode_reasons(error, order.is_some()).0)
        }
        (request_type, Err((_, error))) => {
            create_cancel_reject(request_type == Replace, error, order)
                .add_optional(ORD_STATUS, in_flight_status)
        }
    };
    builder
        .add_field(CL_ORD_ID, &echo.client_order_id)
        .add_optional(ORIG_CL_ORD_ID, echo.target_client_order_id.as_ref())
        .add_optional(TEXT, result.as_ref().err().map(|error| &error.message))
}

/// Refuses a message that may have an earlier attempt. That attempt can wait unread at another
/// gateway, so the answer says nothing about the ClOrdID.
pub fn refuse_retransmission(echo: &Echo, error: &ApiError) -> Builder {
    use ErrorCode::*;
    let is_transient = matches!(error.code, NotExecuted | Overloaded | Unavailable);
    let reason = if is_transient { APPLICATION_NOT_AVAILABLE } else { OTHER_BUSINESS_REASON };
    reject_attempt(echo, reason, error)
}

fn reject_attempt(echo: &Echo, reason: u8, error: &ApiError) -> Builder {
    let request_type = echo.request_type.get_message_type();
    create_business_reject(request_type, &echo.client_order_id, reason, &error.message)
        .add_optional(REF_SEQ_NUM, echo.sequence)
}

pub fn create_business_reject(request_type: &str, id: &str, reason: u8, text: &str) -> Builder {
    Builder::new(BUSINESS_MESSAGE_REJECT)
        .add_field(REF_MSG_TYPE, request_type)
        .add_field(BUSINESS_REJECT_REF_ID, id)
        .add_field(BUSINESS_REJECT_REASON, reason)
        .add_field(TEXT, text)
}
