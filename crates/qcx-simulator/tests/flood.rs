//! A flood of validly signed messages. It is a separate binary because it measures the heap.

use qcx_client::OperatorSet;
use qcx_consensus::*;
use qcx_protocol::committee::OperatorSignature;
use qcx_protocol::header::{Header, SignedHeader};
use qcx_protocol::{Digest, OperatorId, Timestamp};
use qcx_replica::execution::ExecutionMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_replica::{PeerMessage, ReplicaContext};
use qcx_sequencer::*;
use qcx_simulator::*;
use std::alloc::System;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const BYZANTINE: NodeIndex = 3;
const MESSAGES_PER_PHASE: u64 = 12_000;
/// Exceeds the 2 s for which a replica remembers an unanswered fetch.
const PHASE_DURATION: Duration = Duration::from_secs(3);

/// A vote, a segment and a header, each for the future position `index`.
fn create_messages(context: &ReplicaContext, header: Header, index: u64) -> [PeerMessage; 3] {
    let block = BlockId { view: index, digest: Digest::ZERO };
    let statement =
        VoteStatement { epoch: 0, group: GROUP, block, parent: BlockId::GENESIS, excluded: None };
    let key = RequestKey { digest: Digest::ZERO, expires_at: Timestamp(u64::MAX - index) };
    let segment =
        Segment::new(0, vec![Entry { key, timestamp: Timestamp::ZERO }], Timestamp::ZERO, None);
    let parent = LogTip { segment_count: index, ..LogTip::EMPTY };
    let signature =
        context.sign(&TipStatement { group: GROUP, tip: parent.append_segment(&segment) });
    let header = Header { height: index, ..header };
    let signatures =
        vec![OperatorSignature { operator: context.operator, signature: context.sign(&header) }];
    [
        PeerMessage::Ordering(OrderingMessage::Vote(Signed {
            statement,
            signature: context.sign(&statement),
        })),
        PeerMessage::Ordering(OrderingMessage::Segment(Box::new(SignedSegment {
            request_sizes: Vec::new(),
            parent,
            segment: segment.into(),
            signature,
        }))),
        PeerMessage::Execution(ExecutionMessage::Headers(vec![SignedHeader {
            header,
            signatures,
        }])),
    ]
}

#[test]
fn flood_keeps_memory_flat_while_orders_commit() -> Result<(), Violation> {
    let operator = OperatorId::ALL[BYZANTINE];
    let adversary = Adversary::Wrapped(operator, Box::new(|_, stages| stages));
    let mut simulation = Simulation::start(SimulationConfig::new(0), Some(adversary))?;
    let mut heap_sizes = Vec::new();
    for phase in 1..=7 {
        let submission = simulation.submit_order(0, OperatorSet::ALL);
        let header = simulation
            .wait_for_receipt(submission, LIVENESS_LIMIT)?
            .to_receipt()
            .certificate
            .header;
        for index in phase * MESSAGES_PER_PHASE..(phase + 1) * MESSAGES_PER_PHASE {
            for message in create_messages(simulation.get_context(BYZANTINE), header, index) {
                simulation.send_peer_message(BYZANTINE, &operator.peers(), &message);
            }
            simulation.run_for(PHASE_DURATION / MESSAGES_PER_PHASE as u32)?;
        }
        heap_sizes.push(ALLOCATOR.allocated());
    }
    // Three replicas that kept only the votes would add 5 MB per phase.
    let mean_growth = heap_sizes[6].saturating_sub(heap_sizes[1]) / 5;
    assert!(mean_growth < 1_000_000, "heap sizes {heap_sizes:?}");
    // The mean tolerates tables that double once. A leak shows in every phase.
    let min_growth = heap_sizes.windows(2).map(|sizes| sizes[1].saturating_sub(sizes[0])).min();
    assert!(min_growth.unwrap() < 200_000, "heap sizes {heap_sizes:?}");
    simulation.finish().map(drop)
}
