//! Peer messages that are fuzzed and then signed again, so that they pass the signature checks.

use crate::*;
use qcx_consensus::ProposalStatement;
use qcx_protocol::codec;
use qcx_replica::execution::ExecutionMessage;
use qcx_replica::ordering::OrderingMessage;
use qcx_replica::{PeerMessage, ReplicaContext};
use qcx_sequencer::TipStatement;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

const BYZANTINE: NodeIndex = 3;

/// Replaces one integer of the encoding. Most other positions fail to decode, and are skipped.
fn mutate_message(message: &PeerMessage, rng: &mut ChaCha8Rng) -> PeerMessage {
    let value = *[0, 1, 200, u32::MAX.into(), 1 << 63, u64::MAX - 1, u64::MAX].choose(rng).unwrap();
    let is_small_change = rng.random_bool(0.3);
    let mutated = (0..200).find_map(|_| {
        let mut bytes = codec::encode(message);
        let start = rng.random_range(0..bytes.len());
        if is_small_change {
            bytes[start] = bytes[start].wrapping_add_signed(*[-1, 1, 4].choose(rng)?);
        } else {
            let end = start + bytes[start..].iter().position(|&byte| byte < 0x80)?;
            bytes.splice(start..=end, codec::encode(&value));
        }
        codec::decode(&bytes).ok()
    });
    mutated.unwrap_or_else(|| message.clone())
}

fn sign_message(message: &mut PeerMessage, context: &ReplicaContext) {
    match message {
        PeerMessage::Ordering(OrderingMessage::Vote(vote)) => {
            vote.signature = context.sign(&vote.statement)
        }
        PeerMessage::Ordering(OrderingMessage::Timeout(timeout, _)) => {
            timeout.signature = context.sign(&timeout.statement)
        }
        PeerMessage::Ordering(OrderingMessage::Segment(signed)) => {
            signed.signature =
                context.sign(&TipStatement { group: GROUP, tip: signed.compute_tip() });
        }
        PeerMessage::Ordering(OrderingMessage::Proposal(proposal)) => {
            proposal.signature = context
                .sign(&ProposalStatement { group: GROUP, block: proposal.block.compute_id() });
        }
        PeerMessage::Execution(ExecutionMessage::Headers(headers)) => {
            for signed in headers {
                for share in
                    signed.signatures.iter_mut().filter(|share| share.operator == context.operator)
                {
                    share.signature = context.sign(&signed.header);
                }
            }
        }
        _ => {}
    }
}

fn run_fuzzer(seed: u64) -> TestResult {
    let (mut rng, operator) = (ChaCha8Rng::seed_from_u64(seed), OperatorId::ALL[BYZANTINE]);
    let adversary = Adversary::Wrapped(operator, Box::new(|_, stages| stages));
    let mut simulation = Simulation::start(SimulationConfig::new(seed), Some(adversary))?;
    // Keyed by the two enum tags, so that rare kinds of message are fuzzed as often as common ones.
    let intercepted = Rc::new(RefCell::new(BTreeMap::new()));
    for round in 0..12 {
        let (sink, mut filter_rng) = (intercepted.clone(), ChaCha8Rng::from_rng(&mut rng));
        let mut targets = BTreeMap::new();
        simulation.set_message_filter(move |sender, recipient, message| {
            let kind = codec::encode(message)[..2].to_vec();
            let is_target = sender == BYZANTINE
                && *targets.entry(kind.clone()).or_insert_with(|| filter_rng.random_bool(0.3));
            // The map is borrowed while its mutated messages are being sent.
            let sink = sink.try_borrow_mut().ok().filter(|_| is_target);
            sink.map(|mut sink| sink.insert((recipient, kind), message.clone())).is_none()
        });
        if round % 4 == 0 {
            let links = list_links_between(&[0], &[1, 2, 3]);
            simulation.inject_fault(Fault::Partition(links, LinkFailure::Drop), SECOND);
        }
        for step in 0..1200 {
            if step < 100 && step % 10 == 0 {
                simulation.start_random_operation();
            }
            simulation.run_for(Duration::from_millis(1))?;
            let mut messages = intercepted.borrow_mut();
            while let Some(((recipient, _), original)) = messages.pop_first() {
                let mut message = mutate_message(&original, &mut rng);
                sign_message(&mut message, simulation.get_context(BYZANTINE));
                simulation.send_peer_message(BYZANTINE, &[OperatorId::ALL[recipient]], &message);
            }
        }
    }
    simulation.check_liveness()?;
    simulation.finish().map(drop)
}

fn check_fuzzer_seeds(seeds: std::ops::Range<u64>) {
    seeds.for_each(|seed| {
        run_fuzzer(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    });
}

#[test]
fn fuzzed_messages_break_no_invariant() {
    check_fuzzer_seeds(0..8);
}

#[test]
#[ignore = "takes several minutes; run it with --release"]
fn many_fuzzed_messages_break_no_invariant() {
    check_fuzzer_seeds(8..500);
}
