//! Measures the time per event of one frontend and one execution stage, without I/O.
//!
//! `cargo run --release -p qcx-replica --example stage_cost -- [EVENTS_PER_BLOCK
//! [EVENTS_PER_REQUEST [WORKER_THREADS [MIN_EVENTS_PER_THREAD [SEED]]]]]`
//!
//! One group holds 64 shards. 30,000 accounts on 64 connections place, cancel and trade, with Zipf
//! distributions over accounts and shards.

#[path = "../tests/stages/fixture.rs"]
mod fixture;

use fixture::*;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::event::{Action, Side};
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::message::{ClientMessage, NodeMessage};
use qcx_protocol::*;
use qcx_replica::execution::{Execution, ExecutionConfig, ExecutionInput, ExecutionMessage};
use qcx_replica::frontend::{Frontend, FrontendInput, FrontendNotice, OrderingLoad};
use qcx_replica::{ConnectionId, Effect, Outbox, ReplicaContext, Stage};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: u16 = 64;
const ACCOUNT_COUNT: u64 = 30_000;
const CONNECTION_COUNT: u64 = 64;
const EVENT_COUNT: usize = 300_000;

struct Pipeline {
    frontend: Frontend,
    execution: Execution,
    peers: [ReplicaContext; 2],
    height: Height,
}

/// The time that one block took in intake, execution, delivery and certification.
type BlockDurations = [Duration; 4];

fn run_stage<S: Stage>(stage: &mut S, inputs: Vec<S::Input>, now: Timestamp) -> (Outbox, Duration) {
    let (mut outbox, start) = (Outbox::new(), Instant::now());
    inputs.into_iter().for_each(|input| stage.handle(input, now, &mut outbox));
    stage.poll(now, &mut outbox);
    (outbox, start.elapsed())
}

fn get_connection(account: u64) -> ConnectionId {
    ConnectionId { frontend_index: 0, serial: account % CONNECTION_COUNT }
}

impl Pipeline {
    fn new(venue: &TestVenue, config: ExecutionConfig, keys: &[SecretKey]) -> Self {
        let mut frontend =
            Frontend::new(venue.create_frontend_context(), Default::default(), [7; 32]);
        for connection in (0..CONNECTION_COUNT).map(get_connection) {
            let inputs = vec![FrontendInput::Connected(connection)];
            let (outbox, _) = run_stage(&mut frontend, inputs, START_TIME);
            let Effect::SendToClient(_, NodeMessage::Welcome { challenge, .. }) = outbox[0] else {
                panic!("expected Welcome");
            };
            let keys =
                keys.iter().skip(connection.serial as usize).step_by(CONNECTION_COUNT as usize);
            let logins = keys
                .map(|key| FrontendInput::Message(connection, venue.sign_login(key, challenge)));
            run_stage(&mut frontend, logins.collect(), START_TIME);
        }
        let mut execution = Execution::new(venue.create_replica_context(0), config, None).unwrap();
        run_stage(&mut execution, vec![ExecutionInput::SetReady(true)], START_TIME);
        let peers = [1, 2].map(|index| venue.create_replica_context(index));
        Self { frontend, execution, peers, height: 0 }
    }

    fn process_block(&mut self, requests: &[SignedRequest]) -> BlockDurations {
        self.height += 1;
        let now = compute_block_time(self.height);
        let load = OrderingLoad { is_accepting: true, ..OrderingLoad::default() };
        let mut inputs = vec![FrontendInput::Notice(GROUP, FrontendNotice::Load(load))];
        inputs.extend(requests.iter().map(|request| {
            let message = ClientMessage::Submit(request.clone());
            FrontendInput::Message(get_connection(request.account.0), message)
        }));
        let (_, intake) = run_stage(&mut self.frontend, inputs, now);

        let block = ExecutionInput::Execute(create_block(self.height, requests.to_vec()));
        let (outbox, execution) = run_stage(&mut self.execution, vec![block], now);
        let (mut notices, mut peer_messages) = (Vec::new(), Vec::new());
        for effect in outbox {
            let Effect::NotifyFrontends(group, notice) = effect else { continue };
            if let FrontendNotice::Batch(batch, _) = &notice {
                peer_messages
                    .extend(self.peers.iter().map(|peer| sign_as_peer(peer, batch.header)));
            }
            notices.push(FrontendInput::Notice(group, notice));
        }
        let (_, delivery) = run_stage(&mut self.frontend, notices, now);
        let (_, certification) = run_stage(&mut self.execution, peer_messages, now);
        [intake, execution, delivery, certification]
    }
}

fn sign_as_peer(peer: &ReplicaContext, header: Header) -> ExecutionInput {
    let signature = OperatorSignature { operator: peer.operator, signature: peer.sign(&header) };
    let signed = SignedHeader { header, signatures: vec![signature] };
    ExecutionInput::Peer(peer.operator, ExecutionMessage::Headers(vec![signed]))
}

/// Returns a rank below `count`, with a probability roughly proportional to `1 / (rank + 1)`.
fn sample_zipf(rng: &mut ChaCha8Rng, count: u64) -> u64 {
    ((count + 1) as f64).powf(rng.random()) as u64 - 1
}

/// Returns the registrations of the accounts that trade, and their requests.
fn generate_requests(
    venue: &TestVenue,
    keys: &[SecretKey],
    events_per_request: usize,
    seed: u64,
) -> (Vec<SignedRequest>, Vec<SignedRequest>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut shards: Vec<u16> = (0..SHARD_COUNT).collect();
    shards.shuffle(&mut rng);
    // For each shard and account, the next event number and the numbers of the placed orders.
    let mut flows: BTreeMap<(u16, u64), (u64, Vec<u64>)> = BTreeMap::new();
    let mut requests = Vec::new();
    for _ in 0..EVENT_COUNT / events_per_request {
        let shard = shards[sample_zipf(&mut rng, SHARD_COUNT.into()) as usize];
        let account = sample_zipf(&mut rng, ACCOUNT_COUNT);
        let (next_number, placed) = flows.entry((shard, account)).or_default();
        let numbers = *next_number..*next_number + events_per_request as u64;
        *next_number = numbers.end;
        let actions = numbers.clone().map(|number| {
            if !placed.is_empty() && rng.random_bool(0.45) {
                let target = OrderNumber(placed.swap_remove(rng.random_range(0..placed.len())));
                return Action::Cancel { pair: PairId(shard.into()), target };
            }
            placed.push(number);
            let (side, prices) =
                if rng.random() { (Side::Buy, 900..1_005) } else { (Side::Sell, 995..1_100) };
            Action::Place(create_order(shard, side, rng.random_range(prices)))
        });
        let request = create_request(shard, account, numbers.start, actions);
        requests.push(venue.sign_request(request, &keys[account as usize]));
    }
    let registrations =
        flows.keys().map(|&(shard, account)| venue.sign_registration(shard, account));
    (registrations.collect(), requests)
}

fn parse_argument(position: usize, default: usize) -> usize {
    let argument = std::env::args().nth(position);
    argument.map_or(default, |text| text.parse().expect("arguments must be integers"))
}

fn main() {
    let (events_per_block, events_per_request) = (parse_argument(1, 250), parse_argument(2, 1));
    let defaults = ExecutionConfig::default();
    let config = ExecutionConfig {
        worker_thread_count: parse_argument(3, 0),
        min_events_per_thread: parse_argument(4, defaults.min_events_per_thread),
        ..defaults
    };
    let venue = TestVenue::new(SHARD_COUNT, 1);
    let keys: Vec<_> = (0..ACCOUNT_COUNT).map(derive_account_key).collect();
    let (registrations, requests) =
        generate_requests(&venue, &keys, events_per_request, parse_argument(5, 1) as u64);
    let mut pipeline = Pipeline::new(&venue, config, &keys);
    for block in registrations.chunks(1_000) {
        pipeline.process_block(block);
    }

    let blocks = requests.chunks(events_per_block / events_per_request);
    let durations: Vec<_> = blocks.map(|block| pipeline.process_block(block)).collect();
    let (frontend, execution) = (pipeline.frontend.get_status(), pipeline.execution.get_status());
    assert_eq!(frontend.refused_request_count, 0);
    assert_eq!(frontend.admitted_event_count, execution.executed_event_count);
    assert!(execution.certified_height + 10 > execution.executed_height);
    print!("ns per event, mean (median block):");
    for (index, step) in ["intake", "execution", "delivery", "certification"].iter().enumerate() {
        let mut samples: Vec<_> = durations.iter().map(|block| block[index].as_nanos()).collect();
        samples.sort_unstable();
        let mean = samples.iter().sum::<u128>() / EVENT_COUNT as u128;
        print!("  {step} {mean} ({})", samples[samples.len() / 2] / events_per_block as u128);
    }
    println!();
}
