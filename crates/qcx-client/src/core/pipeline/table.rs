//! A pipeline's requests in flight. Every search takes amortized logarithmic time. A removal moves
//! the requests between it and the nearer end, and is nearly always at the front.

use super::{InFlightRequest, MAX_RECYCLED_CAPACITY, RequestState, SentSubmission, Submission};
use crate::core::types::SubmissionId;
use qcx_protocol::OrderNumber;
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, RangeBounds};

/// Orders a pipeline's requests by their first versions.
pub(in crate::core) type RequestSerial = u64;

/// Results mostly arrive in order, so a search tries this many requests before it uses an index.
const LINEAR_SEARCH_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RequestTable {
    /// In ascending order.
    requests: VecDeque<(RequestSerial, InFlightRequest)>,
    next_serial: RequestSerial,
    /// The submissions of the requests below `first_unindexed_serial`.
    number_index: BTreeSet<(OrderNumber, RequestSerial, SubmissionId)>,
    first_unindexed_serial: RequestSerial,
    /// The chained requests that need or had a retry.
    blocking_serials: BTreeSet<RequestSerial>,
    throttled_serials: BTreeSet<RequestSerial>,
}

impl RequestTable {
    /// Returns a new table with the buffer of this empty one, unless a burst has enlarged that.
    pub fn recycle(&mut self) -> Self {
        self.requests.clear();
        self.requests.shrink_to(MAX_RECYCLED_CAPACITY);
        Self { requests: std::mem::take(&mut self.requests), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn first(&self) -> Option<&InFlightRequest> {
        self.requests.front().map(|(_, request)| request)
    }

    pub fn range(
        &self,
        serials: impl RangeBounds<RequestSerial>,
    ) -> impl DoubleEndedIterator<Item = (RequestSerial, &InFlightRequest)> {
        let start = match serials.start_bound() {
            Bound::Included(&serial) => self.count_requests_before(serial),
            Bound::Excluded(&serial) => self.count_requests_before(serial.saturating_add(1)),
            Bound::Unbounded => 0,
        };
        let end = match serials.end_bound() {
            Bound::Included(&serial) => self.count_requests_before(serial.saturating_add(1)),
            Bound::Excluded(&serial) => self.count_requests_before(serial),
            Bound::Unbounded => self.len(),
        };
        self.requests.range(start..end).map(|(serial, request)| (*serial, request))
    }

    fn count_requests_before(&self, serial: RequestSerial) -> usize {
        match self.requests.front() {
            Some((first, _)) if serial <= *first => 0,
            _ if serial >= self.next_serial => self.len(),
            _ => self.requests.partition_point(|entry| entry.0 < serial),
        }
    }

    fn get_position(&self, serial: RequestSerial) -> usize {
        let position = self.count_requests_before(serial);
        assert_eq!(self.requests[position].0, serial, "the serial is that of a request in flight");
        position
    }

    pub fn iter_submissions(&self) -> impl Iterator<Item = &Submission> {
        self.requests.iter().flat_map(|(_, request)| &request.submissions)
    }

    /// The caller may change deadlines.
    pub fn iter_submissions_mut(&mut self) -> impl Iterator<Item = &mut Submission> {
        self.requests.iter_mut().flat_map(|(_, request)| &mut request.submissions)
    }

    pub fn list_serials(&self, is_match: impl Fn(&InFlightRequest) -> bool) -> Vec<RequestSerial> {
        self.range(..).filter(|(_, request)| is_match(request)).map(|(serial, _)| serial).collect()
    }

    pub fn push(&mut self, request: InFlightRequest) -> RequestSerial {
        // Most pipelines never have a second request.
        self.requests.reserve_exact(self.is_empty().into());
        self.requests.push_back((self.next_serial, request));
        self.next_serial += 1;
        self.next_serial - 1
    }

    pub fn set_state(&mut self, serial: RequestSerial, state: RequestState) {
        self[serial].state = state;
        if state != RequestState::Sent && self[serial].get_options().is_chained {
            self.blocking_serials.insert(serial);
        }
        if state == RequestState::Throttled {
            self.throttled_serials.insert(serial);
        } else {
            self.throttled_serials.remove(&serial);
        }
    }

    pub fn get_first_blocking(&self) -> Option<&InFlightRequest> {
        self.blocking_serials.first().map(|&serial| &self[serial])
    }

    pub fn get_first_throttled(&self) -> Option<RequestSerial> {
        self.throttled_serials.first().copied()
    }

    /// Returns the oldest request that has a submission with `number`.
    pub fn find_number(&mut self, number: OrderNumber) -> Option<RequestSerial> {
        let has_number = |request: &InFlightRequest| request.find_submission(number).is_some();
        let found = self.range(..).take(LINEAR_SEARCH_COUNT).find(|entry| has_number(entry.1));
        if found.is_some() || self.len() <= LINEAR_SEARCH_COUNT {
            return found.map(|(serial, _)| serial);
        }
        self.update_number_index();
        let entry = self.number_index.range((number, 0, SubmissionId(0))..).next()?;
        (entry.0 == number).then_some(entry.1)
    }

    /// Lists the submissions with `number` in the requests after `serial`.
    pub fn list_later_submissions(
        &mut self,
        number: OrderNumber,
        serial: RequestSerial,
    ) -> Vec<(RequestSerial, SubmissionId)> {
        self.update_number_index();
        let entries = self.number_index.range((number, serial + 1, SubmissionId(0))..);
        entries.take_while(|entry| entry.0 == number).map(|&(_, serial, id)| (serial, id)).collect()
    }

    fn update_number_index(&mut self) {
        let indexed_count = self.count_requests_before(self.first_unindexed_serial);
        for &(serial, ref request) in self.requests.range(indexed_count..) {
            let submissions = request.submissions.iter();
            self.number_index.extend(submissions.map(|item| (item.event.number, serial, item.id)));
        }
        self.first_unindexed_serial = self.next_serial;
    }

    /// Removes the submission at `index`. Also returns the request if that was its last one.
    pub fn remove_submission(
        &mut self,
        serial: RequestSerial,
        index: usize,
    ) -> (SentSubmission, Option<InFlightRequest>) {
        let request = &mut self[serial];
        let submission = request.submissions.remove(index).expect("index is in bounds");
        let (sent, is_empty) = (request.to_sent(submission), request.submissions.is_empty());
        request.was_throttled = false;
        if serial < self.first_unindexed_serial {
            self.number_index.remove(&(sent.submission.event.number, serial, sent.submission.id));
        }
        if !is_empty {
            return (sent, None);
        }
        self.blocking_serials.remove(&serial);
        self.throttled_serials.remove(&serial);
        (sent, self.requests.remove(self.get_position(serial)).map(|(_, request)| request))
    }

    /// Moves the submissions of `source` to the end of `destination`. Returns the emptied request.
    pub fn merge_requests(
        &mut self,
        destination: RequestSerial,
        source: RequestSerial,
    ) -> InFlightRequest {
        loop {
            let (SentSubmission { submission, .. }, removed) = self.remove_submission(source, 0);
            if destination < self.first_unindexed_serial {
                self.number_index.insert((submission.event.number, destination, submission.id));
            }
            self[destination].submissions.push_back(submission);
            if let Some(removed) = removed {
                return removed;
            }
        }
    }
}

impl std::ops::Index<RequestSerial> for RequestTable {
    type Output = InFlightRequest;

    fn index(&self, serial: RequestSerial) -> &InFlightRequest {
        &self.requests[self.get_position(serial)].1
    }
}

/// Change a request's `state` and `submissions` only through the table's methods.
impl std::ops::IndexMut<RequestSerial> for RequestTable {
    fn index_mut(&mut self, serial: RequestSerial) -> &mut InFlightRequest {
        let position = self.get_position(serial);
        &mut self.requests[position].1
    }
}
