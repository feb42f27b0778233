//! The terms of a session's orders that have no final answer, for the reports that concern them.

use crate::orders::Command;
use std::sync::{Arc, Weak};

const MIN_PRUNING_COUNT: usize = 1024;

#[derive(Default)]
pub struct UnansweredOrders {
    /// By ClOrdID. The callback that answers a request owns its command.
    commands: foldhash::HashMap<Arc<str>, Weak<Command>>,
    /// The size of `commands` at which the answered orders are removed.
    pruning_count: usize,
}

impl UnansweredOrders {
    /// An earlier order with `id` keeps its entry, because it is the first to execute.
    pub fn add_order(&mut self, id: &Arc<str>, command: &Arc<Command>) {
        if self.commands.len() >= self.pruning_count {
            self.commands.retain(|_, command| command.strong_count() > 0);
            self.pruning_count = MIN_PRUNING_COUNT.max(2 * self.commands.len());
        }
        let entry = self.commands.entry(id.clone()).or_default();
        if entry.strong_count() == 0 {
            *entry = Arc::downgrade(command);
        }
    }

    pub fn find_command(&self, id: &str) -> Option<Arc<Command>> {
        self.commands.get(id)?.upgrade()
    }
}
