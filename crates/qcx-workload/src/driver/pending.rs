//! The uncompleted submissions of a thread's clients.

use qcx_client::{CoreIndex, SubmissionId};
use std::collections::VecDeque;

/// A client's IDs ascend, so each has a queue that starts at its oldest uncompleted submission.
pub struct PendingTable<T> {
    /// The ID of the first slot, and the slots.
    queues: Vec<(u64, VecDeque<Option<T>>)>,
    entry_count: usize,
}

impl<T> PendingTable<T> {
    pub fn new(client_count: usize) -> Self {
        Self { queues: (0..client_count).map(|_| Default::default()).collect(), entry_count: 0 }
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn insert(&mut self, (client, id): (CoreIndex, SubmissionId), value: T) {
        let (first_id, slots) = &mut self.queues[client];
        slots.resize_with((id.0 - *first_id) as usize, || None);
        slots.push_back(Some(value));
        self.entry_count += 1;
    }

    pub fn get_mut(&mut self, (client, id): (CoreIndex, SubmissionId)) -> Option<&mut T> {
        let (first_id, slots) = &mut self.queues[client];
        slots.get_mut(id.0.checked_sub(*first_id)? as usize)?.as_mut()
    }

    pub fn remove(&mut self, (client, id): (CoreIndex, SubmissionId)) -> Option<T> {
        let (first_id, slots) = &mut self.queues[client];
        let value = slots.get_mut(id.0.checked_sub(*first_id)? as usize)?.take()?;
        while slots.pop_front_if(|slot| slot.is_none()).is_some() {
            *first_id += 1;
        }
        // The queue cycles through its whole capacity, which must stay in the cache after a burst.
        slots.shrink_to(16 * slots.len().max(32).next_power_of_two());
        self.entry_count -= 1;
        Some(value)
    }

    pub fn into_values(self) -> impl Iterator<Item = T> {
        self.queues.into_iter().flat_map(|(_, slots)| slots).flatten()
    }
}
