use super::*;
use crate::ordering::OrderingMessage;
use crate::ordering::fixture::*;

#[test]
fn gap_is_fetched_from_another_peer_after_an_empty_reply() {
    let (Components { mut env, mut health, mut chain, .. }, mut consensus) = Components::start();
    let (env, health, chain) = (&mut env, &mut health, &mut chain);
    let mut sync = ChainSync::default();
    sync.poll(env, health, chain, &consensus);
    assert!(sync.handle_local_chain(env, health, chain, &mut consensus, &[]).is_none());
    assert!(sync.has_replayed_history());

    let block = create_proposal(&PEERS, &[]).block;
    let certificate = certify_block(&block);
    consensus.process_high_qc(env, health, &certificate).unwrap();
    sync.poll(env, health, chain, &consensus);
    assert!(take_messages(env).is_empty());
    env.now = env.now + GAP_TOLERANCE;
    let certified = Arc::new(CertifiedBlock { block, certificate, requests: Vec::new() });
    for (sender, blocks) in [(PEERS[0], Vec::new()), (PEERS[1], vec![certified])] {
        sync.poll(env, health, chain, &consensus);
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
