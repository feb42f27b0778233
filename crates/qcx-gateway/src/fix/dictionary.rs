//! The fields that each inbound message may have. A field is listed only if the gateway honours
//! it or if it cannot change the meaning of its message. `validation` rejects all others.

use super::tags::*;
use Format::*;

#[derive(Clone, Copy)]
pub enum Format {
    Any,
    Number,
    Decimal,
    UtcTime,
    OneOf(&'static [&'static str]),
}

pub type FieldList = &'static [(Tag, Format)];

const FLAG: Format = OneOf(&["Y", "N"]);

pub const HEADER_FIELDS: FieldList = &[
    (BEGIN_STRING, Any),
    (BODY_LENGTH, Any),
    (MSG_TYPE, Any),
    (MSG_SEQ_NUM, Number),
    (SENDER_COMP_ID, Any),
    (TARGET_COMP_ID, Any),
    (SENDING_TIME, UtcTime),
    (POSS_DUP_FLAG, FLAG),
    (POSS_RESEND, FLAG),
    (ORIG_SENDING_TIME, UtcTime),
    (SENDER_SUB_ID, Any),
    (SENDER_LOCATION_ID, Any),
    (TARGET_SUB_ID, Any),
    (TARGET_LOCATION_ID, Any),
    (ON_BEHALF_OF_COMP_ID, Any),
    (ON_BEHALF_OF_SUB_ID, Any),
    (ON_BEHALF_OF_LOCATION_ID, Any),
    (DELIVER_TO_COMP_ID, Any),
    (DELIVER_TO_SUB_ID, Any),
    (DELIVER_TO_LOCATION_ID, Any),
    (XML_DATA_LEN, Number),
    (XML_DATA, Any),
    (MESSAGE_ENCODING, Any),
    (LAST_MSG_SEQ_NUM_PROCESSED, Number),
    (NO_HOPS, Number),
    (HOP_COMP_ID, Any),
    (HOP_SENDING_TIME, UtcTime),
    (HOP_REF_ID, Number),
];

/// The header fields of third-party routing. An answer swaps the two tags of each pair.
pub const ROUTING_TAGS: [[Tag; 2]; 3] = [
    [ON_BEHALF_OF_COMP_ID, DELIVER_TO_COMP_ID],
    [ON_BEHALF_OF_SUB_ID, DELIVER_TO_SUB_ID],
    [ON_BEHALF_OF_LOCATION_ID, DELIVER_TO_LOCATION_ID],
];

const LOGON_FIELDS: FieldList = &[
    (ENCRYPT_METHOD, OneOf(&["0"])),
    (HEART_BT_INT, Number),
    (RESET_SEQ_NUM_FLAG, FLAG),
    (NEXT_EXPECTED_MSG_SEQ_NUM, Number),
    (CANCEL_ON_DISCONNECT, FLAG),
    (USERNAME, Any),
    (PASSWORD, Any),
    (RAW_DATA_LENGTH, Number),
    (RAW_DATA, Any),
    (MAX_MESSAGE_SIZE, Number),
    (NO_MSG_TYPES, Number),
    (REF_MSG_TYPE, Any),
    (MSG_DIRECTION, Any),
    // There is no test mode: every order executes.
    (TEST_MESSAGE_INDICATOR, OneOf(&["N"])),
];

const REQUEST_FIELDS: FieldList = &[
    (CL_ORD_ID, Any),
    (SYMBOL, Any),
    (ACCOUNT, Any),
    (TRANSACT_TIME, UtcTime),
    (SECONDARY_CL_ORD_ID, Any),
    (CL_ORD_LINK_ID, Any),
    (COMPLIANCE_ID, Any),
    (TEXT, Any),
    (ENCODED_TEXT_LEN, Number),
    (ENCODED_TEXT, Any),
    // Spot instruments: currencies and common stock.
    (SECURITY_TYPE, OneOf(&["FOR", "CS"])),
    (NO_PARTY_IDS, Number),
    (PARTY_ID, Any),
    (PARTY_ID_SOURCE, Any),
    // The roles that identify a request's origin. Others name an account or redirect clearing.
    (PARTY_ROLE, OneOf(&["1", "3", "7", "11", "12", "13", "36"])),
    (NO_PARTY_SUB_IDS, Number),
    (PARTY_SUB_ID, Any),
    (PARTY_SUB_ID_TYPE, Number),
];

/// The terms of a new order, or the description of an existing one.
const ORDER_FIELDS: FieldList = &[
    (SIDE, Any),
    (ORDER_QTY, Decimal),
    (ORD_TYPE, Any),
    (PRICE, Decimal),
    (STOP_PX, Decimal),
    (TIME_IN_FORCE, Any),
];

const PLACEMENT_FIELDS: FieldList = &[
    (EXEC_INST, Any),
    (EXPIRE_TIME, UtcTime),
    (EFFECTIVE_TIME, UtcTime),
    (SELF_TRADE_PREVENTION, Any),
    (TAKE_PROFIT_PX, Decimal),
    (HANDL_INST, OneOf(&["1", "2", "3"])),
    // Units, and a price per unit.
    (QTY_TYPE, OneOf(&["0"])),
    (PRICE_TYPE, OneOf(&["2"])),
    (ORDER_CAPACITY, Any),
    (ORDER_RESTRICTIONS, Any),
    (CUST_ORDER_CAPACITY, Number),
    (SOLICITED_FLAG, FLAG),
];

const TARGET_FIELDS: FieldList = &[(ORIG_CL_ORD_ID, Any), (ORDER_ID, Any)];

/// Each repeating group's count tag and member tags. Every entry starts with the first member.
pub const GROUPS: [(Tag, &[Tag]); 5] = [
    (NO_HOPS, &[HOP_COMP_ID, HOP_SENDING_TIME, HOP_REF_ID]),
    (NO_MSG_TYPES, &[REF_MSG_TYPE, MSG_DIRECTION]),
    (NO_PARTY_IDS, &[PARTY_ID, PARTY_ID_SOURCE, PARTY_ROLE, NO_PARTY_SUB_IDS]),
    (NO_PARTY_SUB_IDS, &[PARTY_SUB_ID, PARTY_SUB_ID_TYPE]),
    (NO_TRADING_SESSIONS, &[TRADING_SESSION_ID]),
];

/// Returns `None` if the gateway does not act on the body of such a message.
pub fn find_body_fields(message_type: &str) -> Option<&'static [FieldList]> {
    Some(match message_type {
        HEARTBEAT | TEST_REQUEST => &[&[(TEST_REQ_ID, Any)]],
        RESEND_REQUEST => &[&[(BEGIN_SEQ_NO, Number), (END_SEQ_NO, Number)]],
        SEQUENCE_RESET => &[&[(NEW_SEQ_NO, Number), (GAP_FILL_FLAG, FLAG)]],
        LOGON => &[LOGON_FIELDS],
        NEW_ORDER_SINGLE => &[
            ORDER_FIELDS,
            REQUEST_FIELDS,
            PLACEMENT_FIELDS,
            &[(CASH_ORDER_QTY, Decimal), (AUTO_FUND, FLAG)],
        ],
        ORDER_CANCEL_REQUEST => &[ORDER_FIELDS, TARGET_FIELDS, REQUEST_FIELDS],
        ORDER_CANCEL_REPLACE_REQUEST => {
            &[ORDER_FIELDS, TARGET_FIELDS, REQUEST_FIELDS, PLACEMENT_FIELDS]
        }
        ORDER_STATUS_REQUEST => {
            &[ORDER_FIELDS, REQUEST_FIELDS, &[(ORDER_ID, Any), (ORD_STATUS_REQ_ID, Any)]]
        }
        ORDER_MASS_CANCEL_REQUEST => &[REQUEST_FIELDS, &[(MASS_CANCEL_REQUEST_TYPE, Any)]],
        _ => return None,
    })
}

/// Returns the field that identifies an unsupported message, for BusinessRejectRefID(379).
pub fn find_id_tag(message_type: &str) -> Option<Tag> {
    Some(match message_type {
        "7" => 2, // AdvId
        "9" | "AB" | "AC" => CL_ORD_ID,
        "8" | "Q" => EXEC_ID,
        "6" => 23, // IOIID
        "r" => ORDER_ID,
        "E" | "K" | "L" | "M" | "N" | "m" => 66, // ListID
        "J" | "P" => 70,                         // AllocID
        "S" | "Z" | "b" | "i" | "AI" => 117,     // QuoteID
        "R" | "AG" => 131,                       // QuoteReqID
        "B" => 148,                              // Headline
        "C" => 164,                              // EmailThreadID
        "V" | "W" | "X" | "Y" => 262,            // MDReqID
        "c" | "v" | "x" | "z" => 320,            // SecurityReqID
        "d" | "w" | "y" | "AA" => 322,           // SecurityResponseID
        "e" | "f" => 324,                        // SecurityStatusReqID
        "g" => 335,                              // TradSesReqID
        "h" => TRADING_SESSION_ID,
        "l" => 390,                // BidID
        "k" => 391,                // ClientBidID
        "o" | "p" => 513,          // RegistID
        "s" | "t" | "u" => 548,    // CrossID
        "AD" | "AQ" => 568,        // TradeRequestID
        "AE" | "AR" => 571,        // TradeReportID
        "AF" => 584,               // MassStatusReqID
        "AH" => 644,               // RFQReqID
        "a" => 649,                // QuoteStatusReqID
        "AK" | "AU" => 664,        // ConfirmID
        "AJ" => 693,               // QuoteRespID
        "AL" | "AN" => 710,        // PosReqID
        "AM" | "AO" | "AP" => 721, // PosMaintRptID
        "AS" | "AT" => 755,        // AllocReportID
        "T" => 777,                // SettlInstMsgID
        "AV" => 791,               // SettlInstReqID
        "AW" => 833,               // AsgnRptID
        "BH" => 859,               // ConfirmReqID
        "AX" => 894,               // CollReqID
        "AY" => 902,               // CollAsgnID
        "AZ" => 904,               // CollRespID
        "BA" => 908,               // CollRptID
        "BB" | "BG" => 909,        // CollInquiryID
        "BE" | "BF" => 923,        // UserRequestID
        "BD" => 932,               // NetworkResponseID
        "BC" => 933,               // NetworkRequestID
        _ => return None,
    })
}

/// Whether `tag` is in the range of FIX 4.4, or is the gateway's own.
pub fn is_defined_tag(tag: Tag) -> bool {
    matches!(
        tag,
        1..=956 | SELF_TRADE_PREVENTION | AUTO_FUND | TAKE_PROFIT_PX | CANCEL_ON_DISCONNECT
    )
}

/// Whether FIX 4.4 defines `message_type`, or reserves it for private use.
pub fn is_defined_type(message_type: &str) -> bool {
    match message_type.as_bytes() {
        [b'I' | b'O'] => false,
        [byte] => byte.is_ascii_alphanumeric(),
        [b'A', b'A'..=b'Z'] | [b'B', b'A'..=b'H'] | [b'U', ..] => true,
        _ => false,
    }
}
