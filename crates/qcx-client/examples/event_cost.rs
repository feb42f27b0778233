//! Measures the CPU time of `ClientCore` per event, without sockets: 64 clients with a shared
//! cache, batches of 1,024 events, four encoded copies of each request and two of each result.
//!
//!     cargo run --release -p qcx-client --example event_cost

use qcx_client::*;
use qcx_protocol::header::Header;
use qcx_protocol::merkle::{MerkleTree, hash_leaf};
use qcx_protocol::signature::SignatureDomain;
use qcx_protocol::testing::{create_test_genesis, derive_test_key};
use qcx_protocol::topology::{NodeAddress, Topology};
use qcx_protocol::{event::*, message::*, outcome::*, *};
use rand::{RngExt, seq::SliceRandom};
use std::hint::black_box;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENT_COUNT: usize = 64;
const EVENTS_PER_BATCH: usize = 1024;
const BATCH_COUNT: u64 = 300;
const NOW: Timestamp = Timestamp(1 << 60);

fn create_clients() -> Vec<(ClientCore, KeyId)> {
    let (genesis, cache) = (create_test_genesis(64, 1), VerificationCache::default());
    let nodes = OperatorId::ALL.map(|operator| {
        let (client_address, peer_address) = Default::default();
        NodeAddress { operator, groups: vec![GroupId(0)], client_address, peer_address }
    });
    let welcome = NodeMessage::Welcome {
        protocol_version: PROTOCOL_VERSION,
        cluster_id: genesis.compute_cluster_id(),
        challenge: Digest::ZERO,
        time: NOW,
        committee_changes: Vec::new(),
    };
    let create_client = |index| {
        let core =
            ClientCore::new(&genesis, &Topology::new(nodes.to_vec()), ClientConfig::default());
        let mut core = core.unwrap().with_verification_cache(cache.clone());
        (0..OPERATOR_COUNT).for_each(|node| core.on_message(NOW, node, welcome.clone()));
        let key = core.add_key(derive_test_key("account", index));
        (core, key)
    };
    (0..CLIENT_COUNT as u64).map(create_client).collect()
}

fn submit_events(
    clients: &mut [(ClientCore, KeyId)],
    events_per_request: usize,
) -> Vec<(usize, RequestPart)> {
    let (mut rng, mut requests, mut buffer) = (rand::rng(), Vec::new(), Vec::new());
    for (index, (core, key)) in clients.iter_mut().enumerate() {
        for _ in 0..EVENTS_PER_BATCH / CLIENT_COUNT / events_per_request {
            let (shard, account) =
                (ShardId(rng.random_range(0..64)), AccountId(rng.random_range(0..30_000)));
            for _ in 0..events_per_request {
                let number = OrderNumber(rng.random_range(0..1 << 40));
                let event = Event::new(number, Action::Cancel { pair: PairId(1), target: number });
                core.submit_event(
                    Origin { shard, account, key: *key },
                    event,
                    SubmitOptions::default(),
                )
                .unwrap();
            }
        }
        core.flush(NOW);
        while let Some(ClientOutput::Send(node, message)) = core.pop_output() {
            buffer.clear();
            codec::encode_into(&message, black_box(&mut buffer));
            if let (0, ClientMessage::Submit(request)) = (node, message) {
                requests.extend(request.decode_parts().map(|part| (index, part.clone())));
            }
        }
    }
    requests
}

/// Returns each client's frame from each node.
fn encode_results(
    cluster_id: &Digest,
    height: Height,
    mut requests: Vec<(usize, RequestPart)>,
) -> Vec<[Vec<u8>; OPERATOR_COUNT]> {
    requests.shuffle(&mut rand::rng());
    let encode_leaf = |(_, request): &(usize, RequestPart)| {
        let outcome =
            Outcome::Reduced { cancelled_quantity: Quantity(100), open_quantity: Quantity(0) };
        let create_record =
            |event| Record::Executed { sequence: height << 10, event, outcome: outcome.clone() };
        let records = request.events.iter().cloned().map(create_record).collect();
        let (shard, account) = (request.shard, request.account);
        codec::encode(&Leaf::Account(AccountUpdate {
            time: None,
            shard,
            account,
            feed_index: Some(height),
            records,
        }))
    };
    let encoded: Vec<_> = requests.iter().map(encode_leaf).collect();
    let tree = MerkleTree::new(encoded.iter().map(|bytes| hash_leaf(bytes)));
    let [parent, block, requests_digest, outcomes_root, state_root] = [tree.root(); 5];
    let header = Header {
        epoch: 0,
        group: GroupId(0),
        height,
        parent,
        block,
        requests_digest,
        time: NOW,
        outcomes_root,
        state_root,
    };
    let signatures =
        [0, 1, 2, 3].map(|index| derive_test_key("operator", index).sign(cluster_id, &header));
    let mut leaves_by_client = vec![Vec::new(); CLIENT_COUNT];
    for (index, (client, _)) in (0..).zip(requests) {
        leaves_by_client[client].push(index);
    }
    let encoded = Vec::from_iter(encoded.into_iter().map(Into::into));
    let encode_frames = |indexes: Vec<u32>| {
        std::array::from_fn(|node| {
            let signature = signatures[node];
            codec::encode(&if node < WEAK_QUORUM {
                let leaves =
                    multi_proof::encode_multi_proof(&tree, &encoded, indexes.iter().copied())
                        .into();
                NodeMessage::CompactBatch { header, signature, leaves }
            } else {
                let (header_digest, leaf_count) = (header.compute_digest(), indexes.len() as u32);
                NodeMessage::BatchSignature {
                    group: header.group,
                    header_digest,
                    signature,
                    leaf_count,
                }
            })
        })
    };
    leaves_by_client.into_iter().map(encode_frames).collect()
}

/// Appends the duration of `operation`, in microseconds per event, to `samples`.
fn measure_time<T>(samples: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = operation();
    samples.push(started_at.elapsed().as_secs_f64() * 1e6 / EVENTS_PER_BATCH as f64);
    result
}

fn main() {
    for events_per_request in [1, 4] {
        let mut clients = create_clients();
        let (key, cluster_id) =
            (derive_test_key("account", 0), clients[0].0.committee().cluster_id);
        let mut samples: [Vec<f64>; 3] = Default::default();
        for height in 1..=BATCH_COUNT {
            let requests =
                measure_time(&mut samples[0], || submit_events(&mut clients, events_per_request));
            measure_time(&mut samples[1], || {
                for (_, request) in &requests {
                    let message = &codec::encode(&**request);
                    black_box(key.sign_bytes(SignatureDomain::Request, &cluster_id, message));
                }
            });
            let frames = encode_results(&cluster_id, height, requests);
            measure_time(&mut samples[2], || {
                for ((core, _), frames) in clients.iter_mut().zip(&frames) {
                    for (node, frame) in frames.iter().enumerate() {
                        core.on_frame(NOW, node, frame).unwrap();
                    }
                    while core.pop_event().is_some() {}
                    assert_eq!(core.count_pending_submissions(), 0);
                }
            });
        }
        let [send, sign, receive] = samples.map(|mut samples| {
            *samples.select_nth_unstable_by(BATCH_COUNT as usize / 2, f64::total_cmp).1
        });
        println!(
            "{events_per_request} events per signature, median µs per event: \
             signing {sign:.2}, rest of sending {:.2}, receiving {receive:.2}",
            send - sign
        );
    }
}
