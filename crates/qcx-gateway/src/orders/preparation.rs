//! Holds a call back until its preparation, such as a transfer of its funds, has ended.

use super::command::{Command, OrderReference};
use super::dispatch::Dispatcher;
use super::queue::{Call, ShardQueue};
use futures_util::future::BoxFuture;
use std::sync::{Arc, OnceLock};

impl Call {
    pub fn is_preparing(&self) -> bool {
        self.preparation_end.as_ref().is_some_and(|end| end.get().is_none())
    }
}

impl Dispatcher<'_> {
    pub fn start_preparation(&self, call: &mut Call, preparation: BoxFuture<'static, bool>) {
        let end = call.preparation_end.insert(Arc::new(OnceLock::new())).clone();
        self.environment.start_task(Box::pin(async move {
            if preparation.await {
                end.get_or_init(|| ());
            }
        }));
    }
}

impl ShardQueue {
    /// If the first waiting call is being prepared, moves before it the first cancellation whose
    /// target no earlier waiting call can create or change.
    pub fn promote_cancellation(&mut self) {
        if !self.waiting.front().is_some_and(Call::is_preparing) {
            return;
        }
        let mut earlier_ids = foldhash::HashSet::default();
        for (index, Call { request, .. }) in self.waiting.iter().enumerate() {
            let is_cancellation =
                matches!(request.command, Command::Cancel(_) | Command::CancelMatching { .. });
            match request.command.get_target() {
                Some(OrderReference::ClientOrderId(id))
                    if is_cancellation && earlier_ids.contains(id) => {}
                Some(_) if is_cancellation => {
                    self.waiting.make_contiguous()[..=index].rotate_right(1);
                    return;
                }
                // A replace or a reduction can name the same order in another way.
                Some(_) => return,
                None => {}
            }
            earlier_ids.extend(&request.client_order_id);
        }
    }
}
