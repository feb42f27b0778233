//! Splits a byte stream into FIX 4.4 messages, and refuses those that the engine cannot parse.

use super::tags::*;

const PREFIX: &[u8] = b"8=FIX.4.4\x019=";
const TRAILER_SIZE: usize = b"10=000\x01".len();
const MAX_BODY_LENGTH: usize = 4096;
const MAX_DIGIT_COUNT: usize = 9;
pub const SEPARATOR: u8 = 1;

fn parse_digits(bytes: &[u8]) -> Option<usize> {
    let is_valid = bytes.len() <= MAX_DIGIT_COUNT && bytes.iter().all(u8::is_ascii_digit);
    str::from_utf8(bytes).ok().filter(|_| is_valid)?.parse().ok()
}

/// Returns the size of the message at the start of `buffer`, or `None` if it is incomplete.
pub fn find_message_size(buffer: &[u8]) -> Result<Option<usize>, String> {
    let Some(remainder) = buffer.strip_prefix(PREFIX) else {
        let describe = || "a message must start with 8=FIX.4.4 and BodyLength(9)".to_owned();
        return PREFIX.starts_with(buffer).then_some(None).ok_or_else(describe);
    };
    let digits = remainder.split(|&byte| byte == SEPARATOR).next().unwrap_or_default();
    if digits.len() == remainder.len() && digits.len() <= MAX_DIGIT_COUNT {
        return Ok(None);
    }
    let body_length = (parse_digits(digits).filter(|&length| length <= MAX_BODY_LENGTH))
        .ok_or_else(|| format!("BodyLength(9) is not a number up to {MAX_BODY_LENGTH}"))?;
    let body_end = PREFIX.len() + digits.len() + 1 + body_length;
    match buffer.get(body_end - 1..body_end + TRAILER_SIZE) {
        None => Ok(None),
        Some([SEPARATOR, b'1', b'0', b'=', checksum @ .., SEPARATOR]) => {
            // The engine does not verify the checksum.
            let expected = buffer[..body_end].iter().copied().fold(0, u8::wrapping_add);
            if parse_digits(checksum) != Some(expected.into()) {
                return Err(format!("CheckSum(10) is wrong; expected {expected:03}"));
            }
            Ok(Some(body_end + TRAILER_SIZE))
        }
        Some(_) => Err(format!("CheckSum(10) does not follow BodyLength(9) {body_length}")),
    }
}

/// The engine checks the fraction of a second itself, and cannot represent a leap second.
fn is_valid_time(value: &[u8]) -> bool {
    let seconds = value.split(|&byte| byte == b'.').next().unwrap_or_default();
    !seconds.ends_with(b"60") && jiff::civil::DateTime::strptime("%Y%m%d-%H:%M:%S", seconds).is_ok()
}

/// The engine panics on an empty integer, a wrong XmlDataLen and a time that does not exist, and
/// does not range-check its session integers.
pub fn check_fields(message: &[u8]) -> Result<(), String> {
    for field in message[..message.len() - 1].split(|&byte| byte == SEPARATOR) {
        let mut parts = field.splitn(2, |&byte| byte == b'=');
        let tag = parts.next().and_then(parse_digits).ok_or("a field has no numeric tag")? as Tag;
        let value = parts.next().unwrap_or_default();
        let cause = match tag {
            _ if value.is_empty() => "has no value",
            XML_DATA_LEN => "is not supported",
            HEART_BT_INT if !matches!(parse_digits(value), Some(1..=3600)) => {
                "is not from 1 to 3600"
            }
            BEGIN_SEQ_NO | END_SEQ_NO | MSG_SEQ_NUM | NEW_SEQ_NO
                if parse_digits(value).is_none() =>
            {
                "is not a number of 1 to 9 digits"
            }
            SENDING_TIME | ORIG_SENDING_TIME | EXPIRE_TIME if !is_valid_time(value) => {
                "is not a valid time of the form YYYYMMDD-HH:MM:SS"
            }
            _ => continue,
        };
        return Err(format!("tag {tag} {cause}"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_text(text: &str) -> Vec<u8> {
        text.replace('|', "\x01").into_bytes()
    }

    #[test]
    fn message_is_found_only_when_complete() {
        let bytes = encode_text("8=FIX.4.4|9=0005|35=0|10=051|8=FIX");
        let size = bytes.len() - "8=FIX".len();
        for length in 0..=bytes.len() {
            assert_eq!(find_message_size(&bytes[..length]), Ok((length >= size).then_some(size)));
        }
        assert_eq!(check_fields(&bytes[..size]), Ok(()));
    }

    #[test]
    fn malformed_input_is_refused_with_its_cause() {
        for (text, expected) in [
            ("8=FIX.4.2|9=5|", "FIX.4.4"),
            ("8=FIX.4.4|9=4097|", "up to 4096"),
            ("8=FIX.4.4|9=1111111111", "up to 4096"),
            ("8=FIX.4.4|9=|", "up to 4096"),
            ("8=FIX.4.4|9=4|35=0|10=163|", "CheckSum"),
        ] {
            assert!(
                find_message_size(&encode_text(text)).unwrap_err().contains(expected),
                "{text}"
            );
        }
        for (text, expected) in [
            ("34=|", "no value"),
            ("=1|", "numeric"),
            ("0212=9|", "212"),
            ("108=-1|", "3600"),
            ("52=20261231-23:59:60.000|", "valid time"),
        ] {
            assert!(check_fields(&encode_text(text)).unwrap_err().contains(expected), "{text}");
        }
    }
}
