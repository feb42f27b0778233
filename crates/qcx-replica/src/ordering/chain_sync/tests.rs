use super::*;
use crate::ordering::OrderingMessage;
use crate::ordering::fixture::*;
use qcx_consensus::Block;

#[test]
fn gap_is_fetched_from_another_peer_after_an_empty_reply() {
    let (Components { mut env, mut health, mut chain, store, .. }, mut consensus) =
        Components::start();
    let (env, health, chain) = (&mut env, &mut health, &mut chain);
    let mut sync = ChainSync::default();
    sync.poll(env, health, (chain, &store), &consensus);
    assert!(sync.handle_local_chain(env, health, chain, &mut consensus, &[]).is_none());
    assert!(sync.has_replayed_history());

    let block = create_proposal(&PEERS, &[]).block;
    let certificate = certify_block(&block);
    consensus.process_high_qc(env, health, &certificate).unwrap();
    sync.poll(env, health, (chain, &store), &consensus);
    assert!(take_messages(env).is_empty());
    env.now = env.now + GAP_TOLERANCE;
    let certified = Arc::new(CertifiedBlock { block, certificate, requests: Vec::new() });
    for (sender, blocks) in [(PEERS[0], Vec::new()), (PEERS[1], vec![certified])] {
        sync.poll(env, health, (chain, &store), &consensus);
        let [(recipient, OrderingMessage::FetchChain { first_height, omits_requests: false })] =
            take_messages(env)[..]
        else {
            panic!()
        };
        assert_eq!((recipient, first_height), (Some(sender), 1));
        let reply = ChainReply { sender, first_height, blocks };
        let range = sync.handle_reply(env, health, chain, &mut consensus, &reply).unwrap();
        assert_eq!(range.is_none(), reply.blocks.is_empty());
    }
    assert!(!consensus.has_gap(chain));
}

#[test]
fn probe_that_spanned_an_outage_does_not_delay_the_fetch_of_verdicts() {
    let (Components { mut env, mut health, .. }, _) = Components::start();
    for peer in PEERS {
        health[peer].probes.record_reply(
            crate::stage::Lane::Consensus,
            env.now - 48 * SECOND,
            env.now,
        );
    }
    let mut fetch = VerdictFetch::default();
    fetch.poll(&mut env, &mut health, 1);
    env.now = env.now + GAP_TOLERANCE;
    fetch.poll(&mut env, &mut health, 1);
    assert!(matches!(take_messages(&mut env)[..], [(_, OrderingMessage::FetchVerdicts(1)), _, _]));
}

/// Each reply has two blocks, as if more exceeded `MAX_REPLY_BYTES`.
#[test]
fn replica_that_awaits_verdicts_closes_a_gap_of_several_replies() {
    let (Components { mut env, mut health, mut chain, store, .. }, mut consensus) =
        Components::start();
    let (env, health, chain) = (&mut env, &mut health, &mut chain);
    let mut sync = ChainSync { has_replayed_history: true, ..ChainSync::default() };
    let mut parent = BlockId::GENESIS;
    let blocks = Vec::from_iter((1..=7).map(|view| {
        let block = Block { view, author: PEERS[0], parent, extensions: Default::default() };
        let certificate = certify_block(&block);
        parent = certificate.block();
        Arc::new(CertifiedBlock { block: block.into(), certificate, requests: Vec::new() })
    }));
    for certified in [&blocks[0], &blocks[6]] {
        consensus.process_high_qc(env, health, &certified.certificate).unwrap();
    }
    consensus.insert_certified_blocks(&blocks[..1]);
    let (stored, qc) = consensus.commit_block(blocks[0].certificate.block()).unwrap();
    chain.apply_block(stored, qc, |_| Vec::new());
    sync.poll(env, health, (chain, &store), &consensus);
    env.now = env.now + LATE_VERDICT_TIMEOUT;
    for expected in [1, 3, 5, 7] {
        sync.poll(env, health, (chain, &store), &consensus);
        let fetch = sync.fetch.expect("the gap is fetched");
        let ChainFetch { source: sender, first_height, .. } = fetch;
        assert_eq!(first_height, expected);
        let blocks = blocks.iter().skip(first_height as usize - 1).take(2).cloned().collect();
        let reply = ChainReply { sender, first_height, blocks };
        let range = sync.handle_reply(env, health, chain, &mut consensus, &reply).unwrap();
        assert!(!sync.finish_range(chain, range.unwrap(), env.now));
        assert_eq!(sync.sources.count_failed_peers(env, health), 0);
    }
    assert!(chain.is_awaiting_verdicts() && !consensus.lacks_certified_block());
}

#[test]
#[should_panic(expected = "the reply repeats a held request")]
fn chain_reply_repeats_the_small_requests_that_the_replica_holds() {
    let requests = [1, 2].map(|number| create_request(number, SECOND));
    let block = create_proposal(&[], &[]).block;
    let (certificate, requests) = (certify_block(&block), Vec::from(requests));
    let held = HeldRequests::from_requests(requests.iter().take(1));
    let mut blocks = [Arc::new(CertifiedBlock { block, certificate, requests })];
    held.remove_from_blocks(&mut blocks);
    assert!(blocks[0].requests.len() == 1, "the reply repeats a held request");
}
