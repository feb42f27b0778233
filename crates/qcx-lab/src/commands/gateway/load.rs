//! Generates events on a schedule, and times each one from its scheduled time to its answer.

use anyhow::{Context, Result};
use qcx_protocol::event::Side;
use qcx_workload::driver::{LatencySummary, to_latency_us};
use rand::{random_bool, random_range};
use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::mpsc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub const WARM_UP_DURATION: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
const MIDDLE_PRICE: u64 = 1000;
const CANCEL_PROBABILITY: f64 = 0.45;
const CROSSING_PROBABILITY: f64 = 0.1;

/// An event on a limit order for a quantity of 1.
#[derive(Clone, Copy)]
pub struct Operation {
    /// Also the client order ID.
    pub id: u64,
    pub pair_index: usize,
    pub side: Side,
    pub kind: OperationKind,
}

/// A `target` is the ID of an operation that has its answer.
#[derive(Clone, Copy)]
pub enum OperationKind {
    Place { price: u64 },
    Cancel { target: u64 },
    Replace { target: u64, price: u64 },
}

/// The events of one account.
pub struct EventQueue {
    pub events: UnboundedReceiver<Operation>,
    pub answers: AnswerLog,
}

#[derive(Clone)]
pub struct AnswerLog(mpsc::Sender<(u64, Instant)>);

impl AnswerLog {
    /// Call it once for each certified outcome.
    pub fn record_answer(&self, id: u64) -> Result<()> {
        Ok(self.0.send((id, Instant::now()))?)
    }
}

pub struct LoadSummary {
    pub event_count: u64,
    pub events_per_second: f64,
    pub latency: LatencySummary,
}

pub struct Schedule {
    /// Events per second, or `None` to keep `max_in_flight_count` events in flight.
    pub rate: Option<NonZeroU32>,
    pub max_in_flight_count: usize,
    pub duration: Duration,
    pub pair_count: usize,
}

struct SentEvent {
    scheduled_at: Instant,
    queue_index: usize,
    operation: Operation,
}

pub struct Load {
    queues: Vec<UnboundedSender<Operation>>,
    answer_log: AnswerLog,
    answers: mpsc::Receiver<(u64, Instant)>,
}

impl Load {
    pub fn new() -> Self {
        let (sender, answers) = mpsc::channel();
        Self { queues: Vec::new(), answer_log: AnswerLog(sender), answers }
    }

    pub fn add_queue(&mut self) -> EventQueue {
        let (sender, events) = unbounded_channel();
        self.queues.push(sender);
        EventQueue { events, answers: self.answer_log.clone() }
    }

    pub fn send_operation(&self, queue_index: usize, operation: Operation) -> Result<()> {
        self.queues[queue_index].send(operation).ok().context("a connection closed")
    }

    /// Blocks until the next answer, and returns its operation's ID and its time.
    pub fn receive_answer(&self) -> Result<(u64, Instant)> {
        self.answers.recv_timeout(ANSWER_TIMEOUT).context("an event has no answer")
    }

    /// Blocks until every event has its answer.
    pub fn run_schedule(&self, schedule: Schedule) -> Result<LoadSummary> {
        let Schedule { rate, max_in_flight_count, duration, pair_count } = schedule;
        let (first_id, started_at) = (UNIX_EPOCH.elapsed()?.as_micros() as u64, Instant::now());
        let window = started_at + WARM_UP_DURATION..started_at + WARM_UP_DURATION + duration;
        let (mut sent, mut placed_orders) = (Vec::<SentEvent>::new(), VecDeque::new());
        let (mut latencies_us, mut answer_count, mut window_answer_count) = (Vec::new(), 0, 0);
        loop {
            let scheduled_at = rate.map_or_else(Instant::now, |rate| {
                started_at + Duration::from_secs(sent.len() as u64) / rate.get()
            });
            let (is_finished, in_flight_count) =
                (scheduled_at >= window.end, sent.len() - answer_count);
            let answer = match in_flight_count {
                0 if is_finished => break,
                count if is_finished || count == max_in_flight_count => {
                    Some(self.receive_answer()?)
                }
                _ => self.answers.try_recv().ok(),
            };
            if let Some((id, answered_at)) = answer {
                // A new FIX session first gets the unconfirmed reports of the previous run.
                let Some(index) = id.checked_sub(first_id) else { continue };
                let event = &sent[index as usize];
                if let OperationKind::Place { .. } = event.operation.kind {
                    placed_orders.push_back((event.queue_index, event.operation));
                }
                answer_count += 1;
                window_answer_count += u32::from(window.contains(&answered_at));
                if window.contains(&event.scheduled_at) {
                    latencies_us.push(to_latency_us(answered_at - event.scheduled_at));
                }
                continue;
            }
            std::thread::sleep(scheduled_at - Instant::now());
            let cancelled = placed_orders.pop_front_if(|_| random_bool(CANCEL_PROBABILITY));
            let id = first_id + sent.len() as u64;
            let (queue_index, operation) = match cancelled {
                Some((queue_index, order)) => {
                    let kind = OperationKind::Cancel { target: order.id };
                    (queue_index, Operation { id, kind, ..order })
                }
                None => (random_range(0..self.queues.len()), generate_order(id, pair_count)),
            };
            self.send_operation(queue_index, operation)?;
            sent.push(SentEvent { scheduled_at, queue_index, operation });
        }
        Ok(LoadSummary {
            event_count: sent.len() as u64,
            events_per_second: f64::from(window_answer_count) / duration.as_secs_f64(),
            latency: latencies_us.into_iter().collect(),
        })
    }
}

fn generate_order(id: u64, pair_count: usize) -> Operation {
    let side = if rand::random() { Side::Buy } else { Side::Sell };
    let is_above_middle = (side == Side::Buy) == random_bool(CROSSING_PROBABILITY);
    let distance = random_range(1..=20);
    let price = if is_above_middle { MIDDLE_PRICE + distance } else { MIDDLE_PRICE - distance };
    let kind = OperationKind::Place { price };
    Operation { id, pair_index: random_range(0..pair_count), side, kind }
}
