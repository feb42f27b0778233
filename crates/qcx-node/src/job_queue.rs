//! The order in which a pool's threads take jobs. See journal/price-shocks.md.

use qcx_replica::JobKind;
use std::collections::VecDeque;

/// For each priority, the jobs of higher ones that may pass its oldest job. A hot shard's next job is
/// ready whenever its last one ends, so without a limit, a few such shards would occupy all threads.
const MAX_OVERTAKE_COUNTS: [usize; 3] = [0, 1, 16];

pub(crate) struct JobQueue<T> {
    /// The highest priority is first.
    queues: [VecDeque<T>; 3],
    overtake_counts: [usize; 3],
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { queues: Default::default(), overtake_counts: [0; _] }
    }
}

impl<T> JobQueue<T> {
    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn push_job(&mut self, kind: JobKind, job: T) {
        let priority = match kind {
            JobKind::Critical => 0,
            JobKind::Urgent => 1,
            JobKind::Normal | JobKind::Blocking => 2,
        };
        self.queues[priority].push_back(job);
    }

    pub fn pop_job(&mut self) -> Option<T> {
        let Self { queues, overtake_counts } = self;
        let waiting = (0..queues.len()).filter(|&priority| !queues[priority].is_empty());
        let is_due = |&priority: &usize| overtake_counts[priority] >= MAX_OVERTAKE_COUNTS[priority];
        let selected = waiting.clone().rfind(is_due).or(waiting.clone().next())?;
        waiting.filter(|&other| other > selected).for_each(|other| overtake_counts[other] += 1);
        overtake_counts[selected] = 0;
        queues[selected].pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use JobKind::*;

    #[test]
    fn jobs_leave_by_kind_and_then_by_age() {
        let mut queue = JobQueue::default();
        for (index, kind) in [Normal, Urgent, Urgent, Critical, Normal].into_iter().enumerate() {
            queue.push_job(kind, index);
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_job())), [3, 1, 2, 0, 4]);
    }

    #[test]
    fn every_kind_gets_its_share_while_all_have_a_backlog() {
        let mut queue = JobQueue::default();
        for kind in [Critical, Urgent, Normal].repeat(200) {
            queue.push_job(kind, kind);
        }
        let kinds = Vec::from_iter(std::iter::from_fn(|| queue.pop_job()).take(170));
        let counts = [Critical, Urgent, Normal]
            .map(|expected| kinds.iter().filter(|&&kind| kind == expected).count());
        assert_eq!(counts, [80, 80, 10]);
    }
}
