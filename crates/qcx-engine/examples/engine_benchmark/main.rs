//! Measures the CPU time of the engine alone, on one thread, with 2,000,000 resting orders.
//!
//! `cargo run --release -p qcx-engine --example engine_benchmark -- [SHARD_COUNT] [SEED]`
//!
//! Set `MIMALLOC_PURGE_DELAY=-1`, so that freed memory is not returned to the kernel.

mod workload;

use qcx_engine::{LeafBuffer, ShardEngine, ShardSnapshot, StateChanges, StateTree, Venue};
use qcx_protocol::event::{Action, Order, Side};
use qcx_protocol::{Genesis, Price, ShardId, SignedRequest, Timestamp};
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::Duration;
use workload::{MID_PRICE, Trader, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RESTING_ORDER_COUNT: usize = 2_000_000;
const EVENTS_PER_BLOCK: usize = 250;

struct Replica {
    engines: Vec<ShardEngine>,
    leaves: LeafBuffer,
    trees: Vec<StateTree>,
    time: Timestamp,
}

fn measure<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let read_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let start = read_time();
    (function(), read_time() - start)
}

impl Replica {
    fn new(venue: &Arc<Venue>, shard_count: u16) -> Self {
        let shards = (0..shard_count).map(ShardId);
        let engines = Vec::from_iter(shards.map(|shard| ShardEngine::new(venue, shard)));
        let trees = engines.iter().map(StateTree::new).collect();
        Self { engines, leaves: LeafBuffer::default(), trees, time: Timestamp::ZERO }
    }

    /// Returns the durations of execution, leaf encoding and root hashing.
    fn execute_block(&mut self, requests: &[SignedRequest]) -> [Duration; 3] {
        let Self { engines, leaves, trees, time } = self;
        *time = *time + Duration::from_millis(1);
        leaves.clear();
        let parts = Vec::from_iter(requests.iter().flat_map(SignedRequest::decode_parts));
        let requests = parts.iter().map(|request| (usize::from(request.shard.0), request));
        [
            measure(|| qcx_engine::execute_requests(engines, requests, *time)).1,
            measure(|| engines.iter_mut().for_each(|engine| engine.finish_batch(*time, leaves))).1,
            measure(|| {
                let mut changes = StateChanges::with_capacity(engines.len(), parts.len());
                engines.iter_mut().for_each(|engine| changes.collect_changes(engine));
                changes.update_trees(trees)
            })
            .1,
        ]
    }

    fn measure_blocks(
        &mut self,
        label: &str,
        block_count: usize,
        mut generate: impl FnMut() -> SignedRequest,
    ) {
        let mut blocks: Vec<_> = (0..block_count)
            .map(|_| self.execute_block(&[(); EVENTS_PER_BLOCK].map(|()| generate())))
            .collect();
        blocks.sort_by_key(|phases| phases.iter().sum::<Duration>());
        let [execution, leaves, root] = [0, 1, 2].map(|phase| {
            let total: Duration = blocks.iter().map(|phases| phases[phase]).sum();
            total.as_nanos() as usize / (block_count * EVENTS_PER_BLOCK)
        });
        let [median, p99, max] = [50, 99, 100]
            .map(|rank| blocks[(block_count - 1) * rank / 100].iter().sum::<Duration>());
        println!(
            "{label}: {} ns/event (execution {execution}, leaves {leaves}, root {root}); \
             block p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}",
            execution + leaves + root
        );
    }
}

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    1024 * line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
}

/// Keeps first-touch page faults, which the preload includes, out of the later measurements.
fn prefault_heap() {
    let blocks = vec![vec![1u8; 1 << 20]; 1_536];
    drop(std::hint::black_box(blocks));
}

fn measure_snapshot(venue: &Arc<Venue>, replica: &mut Replica, workload: &mut Workload) {
    let (snapshots, creation): (Vec<_>, _) =
        measure(|| replica.engines.iter_mut().map(ShardEngine::share_snapshot).collect());
    let roots: Vec<_> = replica.trees.iter().map(StateTree::root).collect();
    replica.measure_blocks("zipf, snapshot held", 200, || workload.generate_request(false, false));
    let (encodings, encoding): (Vec<_>, _) =
        measure(|| snapshots.iter().map(ShardSnapshot::encode).collect());
    let decode = |bytes: &Vec<u8>| ShardSnapshot::decode(venue, bytes).unwrap();
    let (decoded, decoding): (Vec<_>, _) = measure(|| encodings.iter().map(decode).collect());
    let restore = |snapshot| ShardEngine::restore(venue, snapshot).compute_state_root();
    let (restored, restoring): (Vec<_>, _) = measure(|| decoded.into_iter().map(restore).collect());
    assert_eq!(restored, roots);
    println!(
        "snapshot of {} MiB: create {creation:.1?}, encode {encoding:.1?}, decode {decoding:.1?}, \
         restore {restoring:.1?}",
        encodings.iter().map(Vec::len).sum::<usize>() >> 20
    );
}

fn measure_large_events(venue: &Arc<Venue>, genesis: &Genesis) {
    let mut replica = Replica::new(venue, 1);
    let mut traders: Vec<_> = (0..2_000).map(|account| Trader::new(genesis, account, 0)).collect();
    let cluster_id = genesis.compute_cluster_id();
    for trader in &mut traders {
        replica.execute_block(&[trader.create_registration(&cluster_id)]);
    }
    let mut execute_action = |trader: &mut Trader, action| -> Duration {
        let event = trader.create_event(action);
        replica.execute_block(&[trader.create_request(vec![event], Vec::new())]).iter().sum()
    };
    let (buyer, sellers) = traders.split_first_mut().unwrap();
    for index in 0..120_000 {
        let distance = 1 + index as u64 * 7_919 % 997;
        let (trader, side, price) = match index % 6 {
            0 => (&mut sellers[index % 1_999], Side::Sell, MID_PRICE + distance),
            _ => (&mut *buyer, Side::Buy, MID_PRICE - distance),
        };
        let order = trader.create_order(side, price, 1);
        execute_action(trader, Action::Place(order));
    }
    let sweep = Action::Place(buyer.create_order(Side::Buy, 2 * MID_PRICE, 20_000));
    println!("order with 20,000 fills: {:.1?}", execute_action(buyer, sweep));
    let cancel_all = Action::CancelAll { pair: buyer.pair };
    println!("cancel_all of 100,000 orders: {:.1?}", execute_action(buyer, cancel_all));

    // The stops at each price sell one lot more than its bids buy, which triggers the next price.
    for index in 0..=100_000 {
        let price = MID_PRICE - index as u64 / 100;
        execute_action(buyer, Action::Place(buyer.create_order(Side::Buy, price, 1)));
        let seller = &mut sellers[index % 1_999];
        let order = Order { price: None, ..seller.create_order(Side::Sell, price, 1) };
        let stop_prices = (index < 100_000).then_some((Price(price), None));
        let duration = execute_action(seller, Action::new_placement(order, stop_prices, None));
        if stop_prices.is_none() {
            println!("cascade of 100,000 stops: {duration:.1?}");
        }
    }
}

fn main() {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(default, |text| text.parse::<u16>().expect("usage: [SHARD_COUNT] [SEED]"))
    };
    let shard_count = parse_argument(1, 64);
    let genesis = workload::create_genesis(shard_count);
    let (venue, cluster_id) = (Venue::new(&genesis), genesis.compute_cluster_id());
    let mut workload = Workload::new(&genesis, parse_argument(2, 1).into());

    let initial_bytes = read_resident_bytes();
    let mut replica = Replica::new(&venue, shard_count);
    for traders in workload.traders.chunks_mut(EVENTS_PER_BLOCK) {
        let requests = traders.iter_mut().map(|trader| trader.create_registration(&cluster_id));
        replica.execute_block(&requests.collect::<Vec<_>>());
    }
    let account_bytes = read_resident_bytes() - initial_bytes;
    replica.measure_blocks("preload", RESTING_ORDER_COUNT / EVENTS_PER_BLOCK, || {
        workload.generate_request(true, true)
    });
    println!(
        "resident memory with the generator: {} B per resting order, of which accounts {} B",
        (read_resident_bytes() - initial_bytes) / RESTING_ORDER_COUNT,
        account_bytes / RESTING_ORDER_COUNT
    );
    prefault_heap();
    replica.measure_blocks("zipf", 8_000, || workload.generate_request(false, false));
    replica.measure_blocks("uniform", 4_000, || workload.generate_request(true, false));
    measure_snapshot(&venue, &mut replica, &mut workload);
    measure_large_events(&venue, &genesis);
}
