//! Congestion control of a pipeline. Without it, each successful retry would send the whole
//! queue, and the client would sign most requests only to have them refused.

const MIN_SIZE: usize = 4;
/// The window grows by half in each round trip.
const COMPLETIONS_PER_INCREMENT: usize = 2;

#[derive(Default)]
pub(super) struct CongestionWindow {
    /// In requests. `None` until one is shed.
    reduced_size: Option<usize>,
    completion_count: usize,
}

impl CongestionWindow {
    pub fn is_reduced(&self) -> bool {
        self.reduced_size.is_some()
    }

    pub fn get_size(&self, max_size: usize) -> usize {
        let growth = self.completion_count / COMPLETIONS_PER_INCREMENT;
        self.reduced_size.map_or(max_size, |size| max_size.min(size + growth))
    }

    pub fn record_shedding(&mut self, in_flight_count: usize) {
        (self.reduced_size, self.completion_count) = (Some(MIN_SIZE.max(in_flight_count / 2)), 0);
    }

    pub fn record_completion(&mut self) {
        self.completion_count += usize::from(self.is_reduced());
    }
}
