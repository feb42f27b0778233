//! Bots: the programs that share an account, numbered from 1 to 255 by its owner.
//!
//! Each bot has a dead-man switch that cancels only the orders placed under its number. The feed
//! gets a `Record::Bot`, and then the records of the inner action under the event's number.

use crate::event::Action;
use crate::tag::{Wrapper, deserialize_wrapped};
use serde::Deserializer;
use std::num::NonZeroU8;

pub(crate) fn deserialize_bot_action<'de, D: Deserializer<'de>>(
    source: D,
) -> Result<Box<Action>, D::Error> {
    deserialize_wrapped(source, Wrapper::Bot).map(Box::new)
}

impl Action {
    pub fn can_have_bot(&self) -> bool {
        matches!(
            self,
            Self::Place(_)
                | Self::Replace { .. }
                | Self::ConditionalReplace { .. }
                | Self::SetDeadManSwitch { .. }
        )
    }

    /// Assigns an order or a dead-man switch, with or without a tag, to `bot`. Returns any other
    /// action unchanged.
    #[must_use]
    pub fn with_bot(self, bot: NonZeroU8) -> Self {
        match self {
            Self::Tagged(mut tagged) => {
                tagged.action = tagged.action.with_bot(bot);
                Self::Tagged(tagged)
            }
            Self::Dependent { predecessor, action } => {
                Self::Dependent { predecessor, action: Box::new(action.with_bot(bot)) }
            }
            action if action.can_have_bot() => {
                Self::Bot { bot: bot.get(), action: Box::new(action) }
            }
            action => action,
        }
    }
}
