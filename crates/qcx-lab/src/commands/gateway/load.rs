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

const MAX_IN_FLIGHT_COUNT: usize = 2048;
const WARM_UP_DURATION: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
const MIDDLE_PRICE: u64 = 1000;
const CANCEL_PROBABILITY: f64 = 0.45;
const CROSSING_PROBABILITY: f64 = 0.1;

#[derive(Clone, Copy)]
pub enum Operation {
    /// A limit order for a quantity of 1.
    Place {
        side: Side,
        price: u64,
    },
    Cancel {
        target: u64,
        side: Side,
    },
}

/// The events of one account. An event's ID is its order number or its client order ID.
pub struct EventQueue {
    pub events: UnboundedReceiver<(u64, Operation)>,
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

struct SentEvent {
    scheduled_at: Instant,
    /// The index of the account's queue and the side, if the event is an order.
    order: Option<(usize, Side)>,
}

pub struct Load {
    rate: Option<NonZeroU32>,
    duration: Duration,
    queues: Vec<UnboundedSender<(u64, Operation)>>,
    answer_log: AnswerLog,
    answers: mpsc::Receiver<(u64, Instant)>,
}

impl Load {
    pub fn new(rate: Option<NonZeroU32>, duration: Duration) -> Self {
        let (sender, answers) = mpsc::channel();
        Self { rate, duration, queues: Vec::new(), answer_log: AnswerLog(sender), answers }
    }

    pub fn add_queue(&mut self) -> EventQueue {
        let (sender, events) = unbounded_channel();
        self.queues.push(sender);
        EventQueue { events, answers: self.answer_log.clone() }
    }

    pub async fn send_events(self) -> Result<LoadSummary> {
        // The connections stay open until the caller has the summary.
        let _queues = self.queues.clone();
        tokio::task::spawn_blocking(|| self.run_schedule()).await?
    }

    fn run_schedule(self) -> Result<LoadSummary> {
        let Self { rate, duration, queues, answer_log, answers } = self;
        drop(answer_log);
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
                count if is_finished || count == MAX_IN_FLIGHT_COUNT => {
                    Some(answers.recv_timeout(ANSWER_TIMEOUT).context("an event has no answer")?)
                }
                _ => answers.try_recv().ok(),
            };
            if let Some((id, answered_at)) = answer {
                let event = &sent[(id - first_id) as usize];
                placed_orders.extend(event.order.map(|order| (order, id)));
                answer_count += 1;
                window_answer_count += u32::from(window.contains(&answered_at));
                if window.contains(&event.scheduled_at) {
                    latencies_us.push(to_latency_us(answered_at - event.scheduled_at));
                }
                continue;
            }
            std::thread::sleep(scheduled_at - Instant::now());
            let cancelled = placed_orders.pop_front_if(|_| random_bool(CANCEL_PROBABILITY));
            let (queue_index, operation) = match cancelled {
                Some(((queue_index, side), target)) => {
                    (queue_index, Operation::Cancel { target, side })
                }
                None => (random_range(0..queues.len()), generate_order()),
            };
            queues[queue_index].send((first_id + sent.len() as u64, operation))?;
            sent.push(SentEvent {
                scheduled_at,
                order: match operation {
                    Operation::Place { side, .. } => Some((queue_index, side)),
                    Operation::Cancel { .. } => None,
                },
            });
        }
        Ok(LoadSummary {
            event_count: sent.len() as u64,
            events_per_second: f64::from(window_answer_count) / duration.as_secs_f64(),
            latency: latencies_us.into_iter().collect(),
        })
    }
}

fn generate_order() -> Operation {
    let side = if rand::random() { Side::Buy } else { Side::Sell };
    let is_above_middle = (side == Side::Buy) == random_bool(CROSSING_PROBABILITY);
    let distance = random_range(1..=20);
    let price = if is_above_middle { MIDDLE_PRICE + distance } else { MIDDLE_PRICE - distance };
    Operation::Place { side, price }
}
