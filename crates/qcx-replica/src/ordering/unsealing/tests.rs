use super::*;
use crate::ordering::fixture::*;
use crate::ordering::{OrderingConfig, OrderingInput};
use crate::{Effect, PeerMessage, ReplicaInput};
use qcx_consensus::Block;
use qcx_protocol::request::Request;
use qcx_protocol::sealing::SealParameters;
use qcx_protocol::sealing::testing::{combine_subkeys, open_with_subkeys};
use qcx_protocol::testing::{add_test_sealing_keys, create_test_genesis, derive_test_key};
use qcx_protocol::{Digest, ShardId};
use qcx_sequencer::LogTip;

/// Operator 0 with two uncertified blocks of one sealed request each, which jobs process.
struct Fixture {
    env: Environment,
    unsealer: Unsealer,
    chain: CommittedChain,
    store: RequestStore,
    tree: BlockTree,
    master_keys: [MasterKeys; 4],
    blocks: Vec<(QuorumCertificate, SignedRequest)>,
}

impl Fixture {
    fn new() -> Self {
        let genesis = Arc::new(add_test_sealing_keys(create_test_genesis(1, 1)));
        let derive_key = |seat: OperatorId| derive_test_key("operator", seat.index() as u64);
        let own_seat = OperatorId::ALL[0];
        let context = ReplicaContext::new(genesis, GROUP, own_seat, derive_key(own_seat));
        let config = OrderingConfig { min_unsealing_job_requests: 1, ..Default::default() };
        let env = Environment::new(&context, config);
        let master_keys = OperatorId::ALL.map(|seat| {
            MasterKeys::derive(env.committees().latest(), seat, &derive_key(seat)).unwrap()
        });
        let key = derive_test_key("account", 0);
        let parameters = SealParameters {
            group: GROUP,
            epoch: 0,
            subkeys: &combine_subkeys([&master_keys[0], &master_keys[1]], &key.public_key()),
            salt: [0; 16],
            routing_shard: ShardId(0),
            is_declared: false,
            is_shard_declared: false,
            has_key_checks: false,
            predecessor: None,
            min_padded_bytes: 0,
        };
        let (mut store, mut parent) = (RequestStore::default(), BlockId::GENESIS);
        let mut tree = BlockTree::new(parent, [LogTip::EMPTY; _]);
        let blocks = Vec::from_iter([1, 2].map(|view| {
            let part = Request::clone(&create_request(view, SECOND).decode_part(0));
            let request =
                SignedRequest::seal_parts(&[part], &Digest::ZERO, &key, &parameters).unwrap();
            store.restore_requests(view, std::slice::from_ref(&request));
            let extensions = create_proposal(&PEERS, &[(&request).into()]).block.extensions.clone();
            let block = Block { view, author: PEERS[0], parent, extensions };
            let qc = certify_block(&block);
            parent = qc.block();
            tree.insert_block(parent, block.into());
            (qc, request)
        }));
        let (unsealer, chain) = (Unsealer::new(&context, &env), CommittedChain::default());
        Self { env, unsealer, chain, store, tree, master_keys, blocks }
    }

    /// Polls until no job remains, and returns the shares that were sent.
    fn run_jobs(&mut self) -> Vec<BlockShares> {
        let Self { env, unsealer, chain, store, tree, .. } = self;
        let mut sent = Vec::new();
        loop {
            unsealer.poll(env, chain, store, tree);
            let effects = take_effects(env);
            if effects.is_empty() {
                return sent;
            }
            for effect in effects {
                match effect {
                    Effect::Spawn(_, job) => match job.run(drop) {
                        ReplicaInput::Ordering(OrderingInput::Unsealing(result)) => {
                            unsealer.apply_result(env, *result)
                        }
                        input => panic!("{input:?}"),
                    },
                    Effect::SendToPeer(
                        ..,
                        PeerMessage::Ordering(OrderingMessage::Shares(_, shares)),
                    ) => sent.push(shares),
                    effect => panic!("{effect:?}"),
                }
            }
        }
    }

    fn send_shares(&mut self, block: BlockId) {
        let Self { env, unsealer, chain, store, tree, .. } = self;
        unsealer.send_shares(env, chain, store, tree, std::iter::once(block));
    }
}

/// A block of epoch 2 does not open a request of epoch 0.
#[test]
fn shares_of_a_vote_leave_only_with_a_qc_and_follow_its_epoch() {
    for (epoch, is_eligible) in [(0, true), (2, false)] {
        let mut fixture = Fixture::new();
        let mut qc = fixture.blocks[0].0.clone();
        let block = qc.block();
        fixture.unsealer.schedule_preparation(block);
        assert_eq!(fixture.run_jobs(), []);
        fixture.send_shares(block);
        assert_eq!(fixture.run_jobs(), []);
        qc.statement.epoch = epoch;
        fixture.tree.insert_certificate(qc);
        fixture.send_shares(block);
        assert_eq!(fixture.unsealer.is_running(block), !is_eligible);
        let shares = fixture.run_jobs().into_iter();
        assert_eq!(Vec::from_iter(shares.map(|shares| shares.0[..] != [0; 16])), [is_eligible; 3]);
    }
}

#[test]
fn block_is_decrypted_while_its_parent_lacks_its_shares() {
    let mut fixture = Fixture::new();
    let (qc, request) = fixture.blocks[1].clone();
    fixture.tree.insert_certificate(qc.clone());
    fixture.send_shares(qc.block());
    let context = super::create_context(&fixture.env, qc.block(), 0, START_TIME);
    for peer in &PEERS[..2] {
        let keys = std::slice::from_ref(&fixture.master_keys[peer.index()]);
        let (_, [shares, ..]) = BlockOpener::new(*peer, &context, keys, &[&request]);
        fixture.unsealer.receive_shares(*peer, qc.block(), shares);
    }
    fixture.run_jobs();
    let mut requests = vec![request];
    assert!(fixture.unsealer.try_open_block(&mut fixture.env, 2, (&qc, START_TIME), &mut requests));
    assert!(requests[0].is_readable());
}

#[test]
fn request_keys_open_a_block_whose_early_decryption_has_failed() {
    let mut fixture = Fixture::new();
    let (qc, request) = fixture.blocks[1].clone();
    fixture.tree.insert_certificate(qc.clone());
    fixture.send_shares(qc.block());
    let master_keys = [&fixture.master_keys[0], &fixture.master_keys[1]];
    let opened = open_with_subkeys(&request, &combine_subkeys(master_keys, &request.key));
    for peer in PEERS {
        let shares = BlockShares(vec![1 + peer.index() as u8; 16].into());
        fixture.unsealer.receive_shares(peer, qc.block(), shares);
        let keys = RequestKeys::from_requests(std::slice::from_ref(&opened));
        fixture.unsealer.receive_request_keys(peer, vec![(qc.block(), keys)]);
    }
    fixture.run_jobs();
    let mut requests = vec![request];
    assert!(fixture.unsealer.try_open_block(&mut fixture.env, 2, (&qc, START_TIME), &mut requests));
    assert!(requests[0].is_readable());
}
