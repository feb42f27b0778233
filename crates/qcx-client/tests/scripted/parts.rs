//! Requests that cover several shards. Even shards are in group 0 and odd ones in group 1.

use crate::venue::*;
use qcx_client::*;
use qcx_protocol::event::{Action, Event};
use qcx_protocol::message::*;
use qcx_protocol::testing::create_test_genesis;
use qcx_protocol::*;
use std::time::Duration;

struct Trader {
    core: ClientCore,
    key: KeyId,
    now: Timestamp,
    is_number_new: bool,
}

impl Trader {
    fn connect() -> Self {
        let (genesis, mut topology) = (create_test_genesis(6, 2), create_topology());
        topology.nodes.iter_mut().for_each(|node| node.groups.push(GroupId(1)));
        let mut core = ClientCore::new(&genesis, &topology, ClientConfig::default()).unwrap();
        let (key, now) = (core.add_key(derive_account_key(TRADER)), Timestamp(1 << 40));
        for node in 0..OPERATOR_COUNT {
            let welcome = NodeMessage::Welcome {
                protocol_version: PROTOCOL_VERSION,
                cluster_id: genesis.compute_cluster_id(),
                challenge: Digest::ZERO,
                time: now,
                committee_changes: Vec::new(),
            };
            core.on_frame(now, node, &codec::encode(&welcome)).unwrap();
        }
        Self { core, key, now, is_number_new: crate::IS_NUMBER_NEW }
    }

    fn submit_event(&mut self, shard: u16, event: Event) -> SubmissionId {
        let origin = Origin { shard: ShardId(shard), account: TRADER, key: self.key };
        self.core
            .submit_event(
                origin,
                event,
                SubmitOptions { is_number_new: self.is_number_new, ..Default::default() },
            )
            .unwrap()
    }

    /// Returns the requests that node 0 receives within `duration_ms`.
    fn collect_requests(&mut self, duration_ms: u64) -> Vec<SignedRequest> {
        let mut requests = Vec::new();
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            self.core.flush(self.now);
            while let Some(output) = self.core.pop_output() {
                if let ClientOutput::Send(0, ClientMessage::Submit(request)) = output {
                    requests.push(request);
                }
            }
        }
        requests
    }
}

fn list_shards(requests: &[SignedRequest]) -> Vec<Vec<u16>> {
    let list_parts =
        |request: &SignedRequest| request.decode_parts().map(|part| part.shard.0).collect();
    requests.iter().map(list_parts).collect()
}

fn create_cancel(number: u64) -> Event {
    Event::new(OrderNumber(number), Action::CancelAll { pair: PAIR })
}

#[test]
fn one_request_covers_the_shards_of_a_group_and_each_part_has_its_own_predecessor() {
    let mut trader = Trader::connect();
    trader.is_number_new = true;
    for shard in [4, 1, 0, 3] {
        trader.submit_event(shard, create_buy(10 + u64::from(shard)));
    }
    assert_eq!(list_shards(&trader.collect_requests(1)), [[0, 4], [1, 3]]);
    for shard in [0, 2, 4] {
        trader.submit_event(shard, create_buy(20));
    }
    let requests = trader.collect_requests(1);
    let predecessors = requests[0].decode_parts().map(|part| part.after.map(|number| number.0));
    assert_eq!(Vec::from_iter(predecessors), [Some(10), None, Some(14)]);
}

#[test]
fn event_limit_applies_to_all_parts_together() {
    let mut trader = Trader::connect();
    for number in 0..300 {
        trader.submit_event(2 * (number % 3), create_buy(number.into()));
    }
    assert_eq!(list_shards(&trader.collect_requests(1)), [vec![0, 2], vec![4]]);
}

#[test]
fn refusal_retries_every_part_and_separates_later_cancellations_from_orders() {
    let mut trader = Trader::connect();
    let ids = [trader.submit_event(0, create_buy(1)), trader.submit_event(2, create_cancel(1))];
    let requests = trader.collect_requests(1);
    assert_eq!(list_shards(&requests), [[0, 2]]);
    let refusal =
        NodeMessage::Refused { request: requests[0].digest(), cause: RefusalCause::Overloaded };
    for node in 0..QUORUM {
        trader.core.on_frame(trader.now, node, &codec::encode(&refusal)).unwrap();
    }
    let refused = std::iter::from_fn(|| trader.core.pop_event()).flat_map(|event| match event {
        ClientEvent::Refused { submissions, .. } => submissions,
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(refused), ids.repeat(QUORUM));
    let mut retried_shards = list_shards(&trader.collect_requests(500));
    retried_shards.sort();
    assert_eq!(retried_shards, [[0], [2]]);
    trader.submit_event(1, create_buy(1));
    trader.submit_event(3, create_cancel(1));
    trader.submit_event(5, create_buy(1));
    assert_eq!(list_shards(&trader.collect_requests(1)), [vec![1, 5], vec![3]]);
}
