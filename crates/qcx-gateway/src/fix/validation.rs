//! Checks a message against `dictionary`.

use super::dictionary::*;
use super::framing::REQUIRED_HEADER_TAGS;
use super::message::{Message, parse_number, parse_time};
use super::rejection::{Reason, Rejection, require_value};
use super::tags::*;
use qcx_protocol::amount::{Amount, AmountError};

pub fn validate_message(message: &Message) -> Result<(), Rejection> {
    message.parse_error.clone().map_or(Ok(()), Err)?;
    if let Some((tag, _)) = message.iter_fields().find(|(_, value)| value.is_empty()) {
        return Err(Reason::EmptyValue.with_tag(tag, "has no value"));
    }
    if !is_defined_type(message.get_type()) {
        return Err(Reason::InvalidMessageType.with_text("MsgType(35) is not defined in FIX 4.4"));
    }
    for tag in REQUIRED_HEADER_TAGS {
        require_value(tag, message.find_bytes(tag))?;
    }
    let Some(body_fields) = find_body_fields(message.get_type()) else { return Ok(()) };
    check_group_counts(message)?;
    check_fields(message, body_fields)
}

fn check_group_counts(message: &Message) -> Result<(), Rejection> {
    for (count_tag, members) in GROUPS {
        // A nested group has one count in each entry of its parent.
        let counts = message.iter_values(count_tag).filter_map(parse_number);
        let entry_count = message.iter_values(members[0]).count() as u64;
        if counts.fold(0, u64::saturating_add) != entry_count {
            let cause = format!("must be {entry_count}, the count of tag {}", members[0]);
            return Err(Reason::IncorrectGroupCount.with_tag(count_tag, cause));
        }
    }
    Ok(())
}

fn check_fields(message: &Message, body_fields: &[FieldList]) -> Result<(), Rejection> {
    let mut is_in_body = false;
    for (index, (tag, value)) in message.iter_fields().enumerate() {
        let find_format = |list: &FieldList| Some(list.iter().find(|field| field.0 == tag)?.1);
        let header_format = find_format(&HEADER_FIELDS);
        if header_format.is_some() && is_in_body {
            return Err(Reason::TagOutOfOrder.with_tag(tag, "must precede the body"));
        }
        is_in_body = header_format.is_none();
        let Some(format) = header_format.or_else(|| body_fields.iter().find_map(find_format))
        else {
            return Err(reject_tag(tag));
        };
        // This search runs at most once for each listed tag, so the total time is linear.
        if !GROUPS.iter().any(|(_, members)| members.contains(&tag))
            && message.iter_fields().take(index).any(|field| field.0 == tag)
        {
            return Err(Reason::RepeatedTag.with_tag(tag, "appears more than once"));
        }
        check_value(tag, value, format)?;
    }
    Ok(())
}

pub fn reject_tag(tag: Tag) -> Rejection {
    let reason = if is_defined_tag(tag) { Reason::UnsupportedTag } else { Reason::InvalidTag };
    reason.with_tag(tag, "is not supported in this message")
}

fn check_value(tag: Tag, value: &[u8], format: Format) -> Result<(), Rejection> {
    let cause = match format {
        Format::OneOf(codes) if !codes.iter().any(|code| code.as_bytes() == value) => {
            return Err(reject_code(tag, codes));
        }
        Format::Number if parse_number(value).is_none() => "is not a number of 1 to 18 digits",
        Format::Decimal if !is_decimal(value) => "is not a decimal number",
        Format::UtcTime if parse_time(value).is_none() => {
            "is not a valid time of the form YYYYMMDD-HH:MM:SS"
        }
        _ => return Ok(()),
    };
    Err(Reason::IncorrectFormat.with_tag(tag, cause))
}

pub fn reject_code(tag: Tag, supported_codes: &[&str]) -> Rejection {
    Reason::IncorrectValue.with_tag(tag, format!("must be {}", supported_codes.join(" or ")))
}

fn is_decimal(value: &[u8]) -> bool {
    let magnitude = String::from_utf8_lossy(value.strip_prefix(b"-").unwrap_or(value));
    !matches!(magnitude.parse::<Amount>(), Err(AmountError::Malformed(_)))
}
