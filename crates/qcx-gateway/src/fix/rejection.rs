//! Why a message gets a session-level Reject.

use super::tags::Tag;
use std::fmt::Display;

/// Values of SessionRejectReason(373).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    InvalidTag = 0,
    MissingTag = 1,
    UnsupportedTag = 2,
    EmptyValue = 4,
    IncorrectValue = 5,
    IncorrectFormat = 6,
    IncorrectCompId = 9,
    InaccurateSendingTime = 10,
    InvalidMessageType = 11,
    RepeatedTag = 13,
    TagOutOfOrder = 14,
    IncorrectGroupCount = 16,
    SeparatorInValue = 17,
    Other = 99,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection {
    pub reason: Reason,
    pub tag: Option<Tag>,
    pub text: String,
}

impl Reason {
    /// `cause` completes a sentence whose subject is the tag.
    pub fn with_tag(self, tag: Tag, cause: impl Display) -> Rejection {
        Rejection { reason: self, tag: Some(tag), text: format!("tag {tag} {cause}") }
    }

    pub fn with_text(self, text: impl ToString) -> Rejection {
        Rejection { reason: self, tag: None, text: text.to_string() }
    }
}

pub fn require_value<T>(tag: Tag, value: Option<T>) -> Result<T, Rejection> {
    value.ok_or_else(|| Reason::MissingTag.with_tag(tag, "is required"))
}
