//! Lets a cancellation pass the refused events that do not concern its target.

use super::*;

#[derive(Default)]
pub(super) struct Overtaking {
    /// While the chain is refused: the numbers and targets of its events, completed ones included.
    referenced_numbers: Option<foldhash::HashSet<OrderNumber>>,
    /// The number of uncompleted overtaking cancellations.
    pending_count: usize,
}

impl Overtaking {
    pub fn record_removal(&mut self, Submission { options, .. }: &Submission) {
        self.pending_count -= usize::from(options.can_overtake && !options.is_chained);
    }
}

fn list_referenced_numbers(submission: &Submission) -> [OrderNumber; 2] {
    let number = submission.event.number;
    match submission.event.action {
        Action::Cancel { target, .. }
        | Action::Reduce { target, .. }
        | Action::Replace { target, .. }
        | Action::ConditionalReplace { target, .. } => [number, target],
        _ => [number; 2],
    }
}

impl Pipeline {
    /// Takes a new submission out of the chain if it may overtake.
    pub(super) fn unchain_if_independent(&mut self, submission: &mut Submission) {
        let is_refused = |request: &InFlightRequest| request.last_refusal.is_some();
        if !self.find_blocking_request().is_some_and(is_refused) {
            self.overtaking.referenced_numbers = None;
            return;
        }
        let referenced = self.overtaking.referenced_numbers.get_or_insert_with(|| {
            let sent = self.requests.iter_submissions();
            sent.chain(self.chained_queue.iter()).flat_map(list_referenced_numbers).collect()
        });
        let numbers = list_referenced_numbers(submission);
        if submission.options.can_overtake
            && matches!(submission.event.action, Action::Cancel { .. })
            && !numbers.iter().any(|number| referenced.contains(number))
        {
            submission.options.is_chained = false;
            self.overtaking.pending_count += 1;
        }
        referenced.extend(numbers);
    }

    /// Later chained events wait for it, because they may need the escrow that it releases.
    pub(super) fn has_overtaking_cancellation(&self) -> bool {
        self.overtaking.pending_count > 0
    }

    /// Bounds the set during a long overload. The next submission rebuilds it.
    pub(super) fn trim_referenced_numbers(&mut self) {
        let sent_count = self.requests.iter_submissions().count();
        let limit = 4 * (sent_count + self.chained_queue.iter().len());
        self.overtaking.referenced_numbers.take_if(|numbers| numbers.len() > limit);
    }
}
