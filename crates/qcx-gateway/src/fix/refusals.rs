//! Keeps a refusal on the connection of the attempt that it answers.
//!
//! A refusal denies a request without a certified outcome, and a later attempt can still execute.
//! Its report names only a ClOrdID. Once the connection has ended, the client may have sent the
//! request to another gateway, and would take the report for the answer to that attempt.

use super::builder::Builder;
use super::message::Message;
use super::order_fields::{EXPIRED, REJECTED};
use super::reports::{APPLICATION_NOT_AVAILABLE, ORDER_STATUS, create_business_reject};
use super::requests::NO_ORDER_ID;
use super::session_store::StoredMessage;
use super::tags::*;

/// Returns the type of the request that `message` denies, unless the message comes from the feed.
pub fn find_refused_type(message_type: &str, body: &Message) -> Option<&'static str> {
    let has_value =
        |tag, values: &[char]| body.find_text(tag).is_some_and(|text| text.starts_with(values));
    let is_uncertified = body.find_text(ORDER_ID) == Some(NO_ORDER_ID);
    Some(match message_type {
        _ if body.find_bytes(TRANSACT_TIME).is_some() => return None,
        EXECUTION_REPORT if is_uncertified && has_value(ORD_STATUS, &[REJECTED, EXPIRED]) => {
            if has_value(EXEC_TYPE, &[ORDER_STATUS]) {
                ORDER_STATUS_REQUEST
            } else {
                NEW_ORDER_SINGLE
            }
        }
        ORDER_CANCEL_REJECT if has_value(CXL_REJ_RESPONSE_TO, &['1']) => ORDER_CANCEL_REQUEST,
        ORDER_CANCEL_REJECT => ORDER_CANCEL_REPLACE_REQUEST,
        ORDER_MASS_CANCEL_REPORT if has_value(MASS_CANCEL_RESPONSE, &['0']) => {
            ORDER_MASS_CANCEL_REQUEST
        }
        _ => return None,
    })
}

/// Answers a request of an earlier connection that was refused because of `cause`.
pub fn create_repetition_request(request_type: &str, id: &str, cause: &str) -> Builder {
    let text = format!(
        "an attempt on an earlier connection was refused ({cause}); \
         repeat the request unless it has a final answer"
    );
    create_business_reject(request_type, id, APPLICATION_NOT_AVAILABLE, &text)
}

/// Returns the message that a later connection gets in place of `message`.
pub fn replace_refusal(message: StoredMessage) -> StoredMessage {
    let body = Message::parse(&message.body);
    let Some(request_type) = find_refused_type(&message.message_type, &body) else {
        return message;
    };
    let [id, cause] = [CL_ORD_ID, TEXT].map(|tag| body.find_text(tag).unwrap_or_default());
    let builder = create_repetition_request(request_type, id, cause);
    let message_type = builder.message_type.into();
    StoredMessage { message_type, body: builder.into_bytes().into(), ..message }
}
