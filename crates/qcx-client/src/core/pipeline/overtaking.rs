//! Lets a cancellation pass the events of the other authorizer, and the refused or delayed events
//! that do not concern its target. Whatever lowers risk also passes a held event that it does not concern.

use super::*;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;

#[derive(Default)]
pub(super) struct Overtaking {
    /// How often the uncompleted events name each number. Built at the first use after a refusal.
    reference_counts: Option<foldhash::HashMap<OrderNumber, u32>>,
    /// The uncompleted overtaking cancellations.
    pending_ids: BTreeSet<SubmissionId>,
}

impl Overtaking {
    pub fn record_addition(&mut self, submission: &Submission) {
        let Some(counts) = &mut self.reference_counts else { return };
        iter_referenced_numbers(submission)
            .for_each(|number| *counts.entry(number).or_default() += 1);
    }

    pub fn record_removal(&mut self, submission: &Submission) {
        if !submission.options.is_chained {
            self.pending_ids.remove(&submission.id);
        }
        let Some(counts) = &mut self.reference_counts else { return };
        for number in iter_referenced_numbers(submission) {
            match counts.entry(number) {
                Entry::Occupied(mut entry) if *entry.get() > 1 => *entry.get_mut() -= 1,
                Entry::Occupied(entry) => _ = entry.remove(),
                Entry::Vacant(_) => {}
            }
        }
    }

    /// Later chained events wait for it, because they may need the escrow that it releases.
    pub fn get_first_pending_id(&self) -> Option<SubmissionId> {
        self.pending_ids.first().copied()
    }
}

fn iter_referenced_numbers(submission: &Submission) -> impl Iterator<Item = OrderNumber> {
    let target = submission.event.action.get_operands().and_then(|operands| operands.target);
    target.into_iter().chain([submission.event.number])
}

/// What an event changes. Two events with a common subject keep their order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Order(OrderNumber),
    Pair(PairId),
    Switch,
}

/// Returns the subjects with which `submission` is ordered, and the pair whose orders it can change.
fn list_subjects(submission: &Submission) -> (Vec<Subject>, Option<Subject>) {
    let mut subjects = Vec::from_iter(iter_referenced_numbers(submission).map(Subject::Order));
    match submission.event.action {
        Action::SetDeadManSwitch { .. } => subjects.push(Subject::Switch),
        Action::CancelAll { pair } => subjects.push(Subject::Pair(pair)),
        _ => {}
    }
    (subjects, submission.event.action.get_operands().map(|operands| Subject::Pair(operands.pair)))
}

pub(super) fn can_pass_hold(submission: &Submission) -> bool {
    use Action::{Cancel, CancelAll, Reduce, SetDeadManSwitch};
    submission.options.can_overtake
        && !submission.is_held
        && matches!(
            submission.event.action,
            Cancel { .. } | CancelAll { .. } | Reduce { .. } | SetDeadManSwitch { .. }
        )
}

impl Pipeline {
    /// Takes the events out of the chain that wait for a held one, and share no subject with any
    /// earlier event.
    pub fn release_independent_events(&mut self) {
        if !self.chained_queue.iter().any(can_pass_hold) {
            return;
        }
        let mut earlier_subjects = foldhash::HashSet::default();
        let mut add_subjects = |submission: &Submission| {
            let (subjects, pair) = list_subjects(submission);
            let is_independent = subjects.iter().all(|subject| !earlier_subjects.contains(subject));
            earlier_subjects.extend(subjects.into_iter().chain(pair));
            is_independent
        };
        for submission in self.requests.iter_submissions().chain(self.unchained_queue.iter()) {
            add_subjects(submission);
        }
        let released = self.chained_queue.take_matches(|it| add_subjects(it) && can_pass_hold(it));
        for mut submission in released {
            (submission.options.is_chained, submission.is_streamed) = (false, false);
            self.overtaking.pending_ids.insert(submission.id);
            self.unchained_queue.push(submission);
        }
    }

    /// Whether a new chained event would wait because of a refusal.
    pub fn is_chain_refused(&self) -> bool {
        self.find_blocking_request().is_some_and(|request| request.last_refusal.is_some())
            || (self.window.is_reduced() && self.has_deferred_chain)
    }

    /// Returns the first queued event that must wait for the other authorizer's event `linked_id`.
    /// A cancellation cannot make a withdrawal or a transfer fail, so it need not wait.
    pub(super) fn skip_leading_cancellations(
        &self,
        linked_id: SubmissionId,
    ) -> Option<SubmissionId> {
        let must_wait = |queued: &&Submission| {
            queued.id > linked_id
                && !(queued.options.can_overtake && queued.event.action.is_cancellation())
        };
        self.chained_queue.iter().find(must_wait).map(|queued| queued.id)
    }

    /// Takes a new submission out of the chain if it may overtake.
    pub(super) fn unchain_if_independent(
        &mut self,
        submission: &mut Submission,
        is_delayed_by_link: bool,
    ) {
        let is_order = |queued: &Submission| !queued.event.action.is_cancellation();
        let is_candidate = submission.options.can_overtake
            && matches!(submission.event.action, Action::Cancel { .. })
            && (self.is_chain_refused()
                || self.is_held()
                || self.has_guarded_request()
                || (is_delayed_by_link && self.chained_queue.iter().any(is_order)));
        if is_candidate && self.overtaking.reference_counts.is_none() {
            let counts = self.overtaking.reference_counts.insert(Default::default());
            let queued = self.chained_queue.iter().chain(self.unchained_queue.iter());
            for number in
                queued.chain(self.requests.iter_submissions()).flat_map(iter_referenced_numbers)
            {
                *counts.entry(number).or_default() += 1;
            }
        }
        let Some(counts) = &mut self.overtaking.reference_counts else { return };
        if is_candidate
            && !iter_referenced_numbers(submission).any(|number| counts.contains_key(&number))
        {
            submission.options.is_chained = false;
            self.overtaking.pending_ids.insert(submission.id);
        }
        self.overtaking.record_addition(submission);
    }
}
