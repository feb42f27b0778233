use super::*;
use crate::ordering::fixture::*;
use qcx_consensus::BlockTree;

#[test]
fn block_is_delivered_only_with_all_its_sequenced_requests() {
    let (Components { mut env, mut chain, .. }, _) = Components::start();
    let request = create_request(1, SECOND);
    let block = create_proposal(&PEERS, &[RequestKey::from(&request)]).block;
    let mut tree = BlockTree::new(qcx_consensus::BlockId::GENESIS, OrderingSnapshot::default().cut);
    tree.insert_block(block.compute_id(), block.clone()).attached_requests =
        vec![create_request(2, SECOND)];
    tree.insert_certificate(certify_block(&block));
    let (stored, certificate) = tree.commit_child(block.compute_id()).unwrap();
    assert_eq!(chain.apply_block(stored, certificate, |keys| vec![None; keys.len()]), 1);
    assert!(!chain.try_deliver_block(
        &mut env,
        &PeerHealth::default(),
        tree.root_cut(),
        |_, _, _| true
    ));
    assert_eq!((chain.height(), chain.get_root_height()), (0, 1));
    chain.supply_request(&request);
    assert!(chain.try_deliver_block(
        &mut env,
        &PeerHealth::default(),
        tree.root_cut(),
        |_, _, _| true
    ));
    assert!(chain.list_latest_requests().map(SignedRequest::digest).eq([request.digest()]));
    chain.record_execution(&mut env, 1, 0, None);
    assert_eq!((chain.count_unexecuted_events(), chain.count_uncertified_events()), (0, 1));
}

#[test]
fn snapshot_keeps_the_links_of_pending_requests() {
    use qcx_sequencer::{Entry, Link, Segment};
    let [predecessor, key] = [1, 2].map(|number| RequestKey::from(&create_request(number, SECOND)));
    let segment = Segment::new(0, vec![Entry { key, timestamp: START_TIME }], START_TIME, None);
    let segment = segment.with_links(vec![Link { entry_index: 0, predecessor }]);
    let mut snapshot = OrderingSnapshot::default();
    PEERS.into_iter().for_each(|author| snapshot.sequencer.apply_segment(author, &segment));
    assert_eq!(snapshot.sequencer.sequence_requests(), []);
    let mut restored = OrderingSnapshot::decode(&snapshot.encode()).unwrap();
    assert_eq!(restored.encode(), snapshot.encode());
    assert_eq!(restored.sequencer.sequence_requests(), []);
}
