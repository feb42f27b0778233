//! Runs two gateways' order entry against real shard engines, in simulated time. Clients fail over
//! while requests are reordered and lost, and gateways are cut off, restart and lose their caches.
//! Every answer is checked against the history. `QCX_GATEWAY_SEEDS` sets the number of seeds.

mod gateway;
mod venue;

use super::command::*;
use super::database::Database;
use super::label::{derive_end_id, derive_part_id};
use super::report::Completion;
use super::submission::RequestOptions;
use crate::clients::{Principal, Protocol};
use crate::config::ClientSection;
use crate::error::{ApiResult, ErrorCode};
use gateway::{Gateway, REQUEST_TIMEOUT_MS};
use qcx_protocol::event::Side;
use qcx_protocol::outcome::Record;
use qcx_protocol::{Amount, ShardId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::sync::{Arc, OnceLock};
use venue::{ACCOUNT, SHARDS, Venue, to_timestamp};

const STEP_MS: u64 = 10;
const LOAD_DURATION_MS: u64 = 5000;

struct Attempt {
    request: Request,
    shard: ShardId,
    /// The gateway's index, and its `start_count`.
    process: (usize, usize),
    answer: Arc<OnceLock<ApiResult<Completion>>>,
}

struct Simulation {
    rng: StdRng,
    has_faults: bool,
    database: Arc<Database>,
    venue: Venue,
    gateways: [Gateway; 2],
    /// The gateway to which the client is connected.
    gateway_index: usize,
    principal: Arc<Principal>,
    requests: Vec<(Request, ShardId)>,
    attempts: Vec<Attempt>,
    /// Each request with its time of arrival.
    requests_in_transit: Vec<(u64, qcx_protocol::request::Request)>,
    skip_count: usize,
}

impl Simulation {
    fn new(seed: u64, format_version: u32, has_faults: bool, database: &Arc<Database>) -> Self {
        let venue = Venue::new(format_version);
        let section = ClientSection::new("desk".into(), ACCOUNT).unwrap();
        Self {
            rng: StdRng::seed_from_u64(seed),
            has_faults,
            database: database.clone(),
            gateways: [(); 2].map(|()| Gateway::new(&venue, database, 0)),
            venue,
            gateway_index: 0,
            principal: Arc::new(Principal::new(&section, 1)),
            requests: Vec::new(),
            attempts: Vec::new(),
            requests_in_transit: Vec::new(),
            skip_count: 0,
        }
    }

    fn run_seed(
        seed: u64,
        format_version: u32,
        has_faults: bool,
        timeouts_ms: [u64; 2],
        database: &Arc<Database>,
    ) -> Self {
        println!("seed {seed}, format_version {format_version}");
        let mut simulation = Self::new(seed, format_version, has_faults, database);
        for (gateway, timeout_ms) in simulation.gateways.iter_mut().zip(timeouts_ms) {
            gateway.environment.timeout_ms = timeout_ms;
        }
        for time_ms in
            (STEP_MS..LOAD_DURATION_MS + 2 * REQUEST_TIMEOUT_MS).step_by(STEP_MS as usize)
        {
            simulation.set_clocks(time_ms);
            if time_ms < LOAD_DURATION_MS {
                simulation.inject_fault(time_ms);
                simulation.send_new_request();
            }
            simulation.exchange_messages(time_ms);
        }
        simulation.check_answers();
        simulation
    }

    fn set_clocks(&mut self, time_ms: u64) {
        self.gateways.iter_mut().for_each(|gateway| gateway.environment.time_ms = time_ms);
    }

    /// Runs steps without new requests or faults.
    fn run_steps(&mut self, step_count: usize) {
        for _ in 0..step_count {
            let time_ms = self.gateways[0].environment.time_ms + STEP_MS;
            self.set_clocks(time_ms);
            self.exchange_messages(time_ms);
        }
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.has_faults && self.rng.random_bool(probability)
    }

    fn inject_fault(&mut self, time_ms: u64) {
        let index = self.rng.random_range(0..2);
        if self.draw_fault(0.005) {
            let max_duration_ms = if self.rng.random_bool(0.2) { 5000 } else { 500 };
            self.gateways[index].reconnection_time_ms =
                time_ms + self.rng.random_range(0..max_duration_ms);
        }
        if self.draw_fault(0.003) {
            self.gateways[index].restart(&self.venue, &self.database, self.rng.random());
        }
        if self.draw_fault(0.03) {
            self.gateway_index = 1 - self.gateway_index;
            let recent_requests = self.requests.iter().rev().take(self.rng.random_range(0..12));
            for (request, shard) in Vec::from_iter(recent_requests.rev().cloned()) {
                self.send_attempt(request, shard);
            }
        }
    }

    /// Sends an order, or a change of one of the last few requests, with or without its pair.
    fn send_new_request(&mut self) {
        let (price, quantity) = (Amount::from_integer(100), Amount::ONE);
        let target_index = self.requests.len().checked_sub(self.rng.random_range(1..6));
        let (command, shard) = match target_index.filter(|_| self.rng.random()) {
            Some(index) => {
                let id = if self.rng.random_bool(0.1) {
                    "absent".into()
                } else {
                    index.to_string().into()
                };
                let target = OrderReference::ClientOrderId(id);
                let command = match self.rng.random() {
                    true => Command::Cancel(target),
                    false => Command::Replace { target, price, quantity },
                };
                (command, self.requests[index].1)
            }
            None => {
                let shard = SHARDS[self.rng.random_range(0..2)];
                let terms = OrderTerms {
                    pair: format!("A{shard}-USD"),
                    side: Side::Sell,
                    order_type: OrderType::Limit,
                    price: Some(price),
                    quantity,
                    time_in_force: None,
                    expire_time: None,
                    stop: None,
                    self_trade_prevention: Default::default(),
                };
                (Command::Place(terms), shard)
            }
        };
        let mut request = Request::new(Some(self.requests.len().to_string().into()), command);
        // A fence can skip a carrier, so a run without faults states every pair.
        request.target_pair = (!self.draw_fault(0.2)).then(|| format!("A{shard}-USD"));
        self.requests.push((request.clone(), shard));
        self.send_attempt(request, shard);
    }

    fn send_attempt(&mut self, request: Request, shard: ShardId) {
        let overload = self.draw_fault(0.05).then(|| ErrorCode::Overloaded.with_message("limit"));
        self.submit_attempt(request, shard, overload.map_or(Ok(()), Err));
    }

    fn submit_attempt(&mut self, request: Request, shard: ShardId, admission: ApiResult<()>) {
        let options = RequestOptions { admission: Some(admission), ..Default::default() };
        let (gateway, answer) = (&mut self.gateways[self.gateway_index], Arc::new(OnceLock::new()));
        let process = (self.gateway_index, gateway.start_count);
        self.attempts.push(Attempt {
            request: request.clone(),
            shard,
            process,
            answer: answer.clone(),
        });
        let reply = move |result| assert!(answer.set(result).is_ok(), "a call has two answers");
        gateway.run_step(|dispatcher| {
            dispatcher.submit_call(&self.principal, Protocol::WebSocket, request, options, reply);
        });
    }

    fn exchange_messages(&mut self, time_ms: u64) {
        let mut updates = Vec::new();
        for shard in SHARDS {
            let arrivals = self.requests_in_transit.extract_if(.., |(arrival_ms, request)| {
                *arrival_ms <= time_ms && request.shard == shard
            });
            let requests = arrivals.map(|(_, request)| request).collect();
            updates.extend(self.venue.execute_batch(shard, requests, time_ms));
        }
        let records = updates.iter().flat_map(|update| &update.records);
        self.skip_count +=
            records.filter(|record| matches!(record, Record::Skipped { .. })).count();
        for index in 0..2 {
            let gateway = &mut self.gateways[index];
            gateway.complete_submissions(&self.venue, &updates);
            gateway.run_step(|dispatcher| {
                if time_ms.is_multiple_of(250) {
                    dispatcher.expire_calls();
                }
            });
            if time_ms < gateway.reconnection_time_ms {
                continue;
            }
            for shard in SHARDS {
                gateway.receive_updates(&self.venue, shard, self.rng.random_range(0..8));
            }
            if self.rng.random() {
                gateway.advance_reads(&self.venue);
            }
            for (shard, events, deadline_ms) in gateway.take_due_requests() {
                if !self.draw_fault(0.01) && self.venue.admits_events(&events) {
                    let request =
                        self.venue.create_request(shard, events, to_timestamp(deadline_ms));
                    self.requests_in_transit
                        .push((time_ms + self.rng.random_range(0..100), request));
                }
            }
        }
    }

    fn check_answers(&self) {
        let mut last_sequences = std::collections::BTreeMap::new();
        let mut original_ids = std::collections::BTreeSet::new();
        for (index, Attempt { request, shard, process, answer }) in self.attempts.iter().enumerate()
        {
            let id = request.client_order_id.as_ref().unwrap();
            let execution = self.venue.shards[usize::from(shard.0)].executions.get(id);
            let Some(answer) = answer.get() else {
                assert_ne!(process.1, self.gateways[process.0].start_count, "{id} has no answer");
                continue;
            };
            let (receipt_id, is_duplicate) = match answer {
                Ok(completion) => (Some(completion.receipt_id), completion.duplicate),
                Err(error) if error.code == ErrorCode::Unknown => continue,
                Err(error) => (error.receipt_id, error.duplicate),
            };
            let Some(receipt_id) = receipt_id else {
                let is_repeated = self.attempts[index + 1..]
                    .iter()
                    .any(|later| later.request.client_order_id.as_ref() == Some(id));
                assert!(
                    is_repeated || execution.is_none(),
                    "{id} has executed despite {:?}",
                    answer.as_ref().err()
                );
                continue;
            };
            let execution = execution.unwrap_or_else(|| panic!("{id} has a receipt, but no event"));
            assert_eq!(
                (receipt_id.shard, receipt_id.feed_index),
                (*shard, execution.feed_index),
                "{id}"
            );
            if !is_duplicate {
                assert!(original_ids.insert(id), "{id} has two answers without `duplicate`");
                let previous = last_sequences.insert((process, shard), execution.sequence);
                assert!(previous < Some(execution.sequence), "{id} has passed an earlier call");
            }
        }
    }
}

const EQUAL_TIMEOUTS_MS: [u64; 2] = [REQUEST_TIMEOUT_MS; 2];

fn run_seeds(
    format_version: u32,
    has_faults: bool,
    timeouts_ms: [u64; 2],
    check_result: impl Fn(&Simulation),
) {
    let directory = tempfile::tempdir().unwrap();
    let database = Arc::new(Database::open(directory.path()).unwrap());
    let seed_count = std::env::var("QCX_GATEWAY_SEEDS").map_or(100, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        let simulation =
            Simulation::run_seed(seed, format_version, has_faults, timeouts_ms, &database);
        assert!(simulation.venue.shards.iter().all(|shard| !shard.executions.is_empty()));
        check_result(&simulation);
    }
}

#[test]
fn answers_are_true_under_faults() {
    run_seeds(5, true, EQUAL_TIMEOUTS_MS, |_| ());
}

#[test]
fn answers_are_true_under_faults_without_streams() {
    run_seeds(4, true, EQUAL_TIMEOUTS_MS, |_| ());
}

#[test]
fn answers_are_true_with_unequal_timeouts() {
    run_seeds(5, true, [500, REQUEST_TIMEOUT_MS], |_| ());
}

#[test]
fn refusal_ends_the_attempt_of_a_gateway_that_is_cut_off() {
    let directory = tempfile::tempdir().unwrap();
    let database = Arc::new(Database::open(directory.path()).unwrap());
    for (timeouts_ms, deadline) in
        [([20_000, 500], None), (EQUAL_TIMEOUTS_MS, Some(jiff::Timestamp::UNIX_EPOCH))]
    {
        let mut simulation = Simulation::new(0, 5, false, &database);
        for (gateway, timeout_ms) in simulation.gateways.iter_mut().zip(timeouts_ms) {
            gateway.environment.timeout_ms = timeout_ms;
        }
        simulation.run_steps(10);
        simulation.gateways[0].reconnection_time_ms = 3000;
        simulation.send_new_request();
        let (request, shard) = simulation.requests[0].clone();
        simulation.gateway_index = 1;
        let admission = deadline.map(drop).ok_or(ErrorCode::Overloaded.with_message("limit"));
        simulation.submit_attempt(Request { deadline, ..request }, shard, admission);
        simulation.run_steps(200);
        let answer = simulation.attempts[1].answer.get().expect("the refusal takes under 2 s");
        assert!(answer.as_ref().is_err_and(|error| error.is_refusal()));

        simulation.run_steps(1000);
        assert!(simulation.attempts[0].answer.get().is_some_and(Result::is_err));
        assert!(simulation.venue.shards.iter().all(|shard| shard.executions.is_empty()));
    }
}

#[test]
fn refusal_without_a_fence_ends_the_attempt_of_a_gateway_with_a_longer_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let database = Arc::new(Database::open(directory.path()).unwrap());
    // The last case has no refusal, so the attempt lasts for its whole timeout.
    for (format_version, reconnection_time_ms, is_refused) in
        [(5, 0, true), (5, 16_000, true), (4, 16_000, true), (5, 16_000, false)]
    {
        let mut simulation = Simulation::new(0, format_version, false, &database);
        simulation.gateways[0].environment.timeout_ms = 60_000;
        simulation.run_steps(10);
        simulation.venue.is_disk_full = true;
        simulation.gateways[0].reconnection_time_ms = reconnection_time_ms;
        simulation.send_new_request();
        let (request, shard) = simulation.requests[0].clone();
        if is_refused {
            simulation.gateway_index = 1;
            simulation.send_attempt(request, shard);
        }
        simulation.run_steps(1400);
        for Attempt { answer, .. } in &simulation.attempts[1..] {
            let code = answer.get().and_then(|answer| Some(answer.as_ref().err()?.code));
            assert_eq!(code, Some(ErrorCode::NotExecuted));
        }
        simulation.venue.is_disk_full = false;
        simulation.run_steps(600);
        simulation.check_answers();
        let executions = &simulation.venue.shards[usize::from(shard.0)].executions;
        assert_eq!(executions.contains_key("0"), !is_refused);
    }
}

#[test]
fn equal_events_of_two_gateways_have_one_original_answer() {
    let directory = tempfile::tempdir().unwrap();
    let database = Arc::new(Database::open(directory.path()).unwrap());
    for seed in 0..10 {
        let mut simulation = Simulation::new(seed, 5, false, &database);
        simulation.run_steps(10);
        simulation.send_new_request();
        let (request, shard) = simulation.requests[0].clone();
        simulation.gateway_index = 1;
        simulation.send_attempt(request, shard);
        simulation.run_steps(100);
        let answers = simulation.attempts.iter().map(|attempt| attempt.answer.get().unwrap());
        assert_eq!(answers.filter(|answer| !answer.as_ref().unwrap().duplicate).count(), 1);
    }
}

#[test]
fn reordered_requests_cause_no_skip() {
    run_seeds(5, false, EQUAL_TIMEOUTS_MS, |simulation| assert_eq!(simulation.skip_count, 0));
}

#[test]
fn delayed_part_does_not_execute_after_another_gateway_ends_its_mass_cancel() {
    let directory = tempfile::tempdir().unwrap();
    let mut simulation =
        Simulation::new(0, 5, false, &Arc::new(Database::open(directory.path()).unwrap()));
    let (id, shard, pair) = (Arc::<str>::from("all"), SHARDS[0], "A0-USD".to_owned());
    let (part_id, outcome) = (derive_part_id(&id, &pair), Default::default());

    simulation
        .send_attempt(Request::new(Some(id.clone()), Command::MassCancelStart { shard }), shard);
    simulation.run_steps(50);
    let part = Command::MassCancelPart { parent_id: id.clone(), pair };
    simulation.send_attempt(Request::new(Some(part_id.clone()), part), shard);
    while simulation.requests_in_transit.is_empty() {
        simulation.run_steps(1);
    }
    simulation.requests_in_transit[0].0 += 500;
    // In the same step, the end marker would use the number of the part.
    simulation.run_steps(1);
    simulation.gateway_index = 1;
    let end = Command::MassCancelEnd { shard, outcome };
    simulation.send_attempt(Request::new(Some(derive_end_id(&id)), end), shard);
    simulation.run_steps(200);

    assert!(simulation.attempts.iter().all(|attempt| attempt.answer.get().is_some()));
    let executions = &simulation.venue.shards[0].executions;
    assert!(executions.contains_key(&derive_end_id(&id)));
    assert!(!executions.contains_key(&part_id), "the part executed after the end marker");
}
